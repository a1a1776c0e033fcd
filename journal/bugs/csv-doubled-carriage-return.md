# A doubled carriage return added NULL rows

**Found by.** An independent tester.

**How it showed.** Python's `csv` on Windows ends lines with `\r\r\n` unless told otherwise. Two rows of one column loaded as five.

**Cause.** The parser finds an empty line in each such ending, and under one column an empty line is a NULL.

**Fix.** The splitter does not count that record, and the reader passes over it. Inside quotes the bytes stay.

**Test.** `CsvExactRowsTest.aDoubledCarriageReturnAddsNoRow`.

**Cost.** One more comparison for each byte that is parsed, which was not timed. Such an ending still counts as two lines, so that a given `--header` keeps its meaning.
