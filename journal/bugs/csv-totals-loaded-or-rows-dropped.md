# Totals were loaded as rows, and rows were dropped as totals

**Found by.** An independent tester.

**How it showed.** Seven ordinary totals and subtotals doubled a sum. The last row of a firm named Total was dropped if its flag was a sum and a field was empty.
`--footer 2` dropped a real row above a blank line and a total. A repeated header became a row if one of its names had been changed. A sheet of 365 columns
took four times as long with a total as without.

**Cause.** The check looked only at the first field of the very last row, wanted an exact sum, and took one such sum for proof. It read the file again for each
column, by line numbers that ignored a lone carriage return. `--footer` counted records where `--header` counts lines.

**Fix.** `CsvSurvey` reads every file once before it is converted, gives each record one role, and keeps the sums of all columns. `CsvTotals` leaves out a last row only if
all its numbers are sums, and refuses any other labelled row that adds up. `--skip` leaves out subtotals, which no option could. The load then checks that the parser
gave the records that the splitter counted, and that it wrote the rows that the survey counted.

The first version refused payments to Total in the third row, since the id 3 is the sum of 1 and 2. The property test found that, and whole numbers now count only in a row without amounts.

**Test.** `CsvExactRowsTest`, and `CsvRoundTripTest`.

**Cost.** An append surveys its files as a first load does, and so reads them once more than it did.
