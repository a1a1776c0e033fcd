# Printing altered results

**Found by.** The audit of `167f65e`.

**How it showed.** CSV lost the NULL rows and the spaces at its end. JSON lost a value among the columns `a`, `a_3`, `a`. `DATE '1582-10-10'` was printed as the
15th, and the year 12345 as 2345. Timestamps were in UTC whatever the session's zone, and on a cluster `INTERVAL 200000 DAY` came out as 106,751 days. `--format
csv --out` wrote Parquet in silence.

**Cause.** `Console` stripped the text that it was given. A repeated name was numbered without a look at the other names. Dates, times and intervals were
formatted from the Java objects that Spark's client makes, which use another calendar, and cannot hold a long interval.

**Fix.** The text is printed as it is, and a numbered name differs from every other. `PrintableRows` has Spark cast dates, times and intervals to text, also
inside arrays, maps and structs, before they leave the gateway. `--format` is refused together with `--out`.

**Test.** `CommandsTest.csvKeepsTheSpacesAndNullsAtItsEnd` and one of its bad inputs, `ResultTableTest.aNumberedNameTakesNoOtherColumnsName`, and
`FailoverTest.timesArePrintedAsSparkHasThem`.

**Cost.** Intervals are printed as `INTERVAL '1' DAY`, and no longer as `PT24H`. `show` has a new argument, `printable`, so a new command line cannot print rows
from an older gateway.

**A second reading** found that a map lost an entry if two of its keys were instants with one text, as when New York's clocks go back. In a zone whose clocks
change, a map with timestamps in its keys is now printed whole, as Spark's text (`FailoverTest.aMapKeepsTwoKeysThatTheClocksShowAlike`).
