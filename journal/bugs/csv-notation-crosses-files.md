# One file's notation changed another's amounts and dates

**Found by.** An independent tester.

**How it showed.** `1,250` became 1.25 beside a file with decimal commas, and one file's `30/01/2026` decided another's `01/02/2026`. The folders `ledger=1.1` and `ledger=1.10` became one value.

**Cause.** A column had one notation for the whole load, an append skipped some of the checks, and folders' values were typed like fields.

**Fix.** Each file settles its own notation, in `CsvSpelling`. `CsvLoadPlan` decides for first loads, appends and folders alike.

**Test.** `CsvExactRowsTest.noFileSettlesTheNotationOfAnother` and `foldersKeepTheirValuesApart`.

**Cost.** A folder with one file for each day and dates such as `01/02/2026` needs `--date-format`.
