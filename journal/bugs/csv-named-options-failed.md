# Three refusals named options that did not work

**Found by.** An independent tester.

**How it showed.** `--footer 4` saved no row of R's `write.table`. `--header 1-2` loaded the third line of pandas' header as a row. With `\r\r\n`, `--header 2-3` was refused.

**Cause.** Any wrong width near the end was taken for a footer. A header was taken to have two lines at most, with consecutive numbers.

**Fix.** A first row with one field too many names `--header` and `--columns`. The range that is named starts at the header's own line, and includes further lines of names.

**Test.** `CsvExactRowsTest.theValueThatARefusalNamesLeavesOnlyTheRows` and `rowNamesLoadWithTheOptionsThatTheirRefusalNames`.

**Cost.** None: only messages change.
