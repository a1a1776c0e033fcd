# Amounts and dates still became text

**Found by.** An independent tester.

**How it showed.** 9.50 was greater than 100.00 below 1,001 texts, beside `FALSE`, and in a column that had been empty on the first day. So it was with `100,00+`, and with `EUR100` under
`--unit EUR`. Dates became text beside a serial number, or if `--date-format` matched only their start. Serial numbers for dates were refused only under a name that ends in `date`.

**Cause.** The profile stopped looking once it had seen 1,000 texts, and gave a note where kinds were mixed. An append took a text column's type without a look.

**Fix.** Every value is counted, and mixed kinds are refused. An append of numbers to a text column asks the footers of the table's files whether the column has ever had
a value, and is refused if not. Serial numbers are refused under any name that suggests dates. Under another name nothing tells them from numbers.

**Test.** `CsvExactRowsTest`, and `CsvOptionsTest.numbersThatMayBeDatesNeedTheirType`.

**Cost.** Such an append reads one footer of the table as a rule, and all of them before it refuses.
