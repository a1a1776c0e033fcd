# R's row names shifted every column

**Found by.** An independent tester.

**How it showed.** `"id","memo"` above `"1",7,` loaded with the id 1 and the memo 7.

**Cause.** Rows with one more field than the header, and an empty last one, were always taken to end with a delimiter.

**Fix.** The file is refused until `--columns` names its columns, if it is quoted as R quotes: the header and distinct first fields are, and numbers are not.

**Test.** `CsvExactRowsTest.aFileWithTwoReadingsIsRefusedUntilAnOptionChooses`. `RandomCsvExport` can write the very bytes that R would, so it now expects `--columns` to settle those files.

**Cost.** A file that is quoted so and really ends its rows with a delimiter needs `--columns`. With `quote = FALSE` nothing tells the two apart, and the columns still shift.
