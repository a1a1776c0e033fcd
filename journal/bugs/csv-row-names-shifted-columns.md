# R's row names shifted every column

**Found by.** An independent tester.

**How it showed.** `"id","memo"` above `"1",7,` loaded with the id 1 and the memo 7.

**Cause.** Rows with one more field than the header, and an empty last one, were always taken to end with a delimiter.

**Fix.** The file is refused until `--columns` names its columns, if its first fields all differ. A first fix also asked for quotes as R sets them. A second tester showed that R may quote all fields, as with dates and `"0012"`, or none.

**Test.** `CsvExactRowsTest.aFileWithTwoReadingsIsRefusedUntilAnOptionChooses`. `RandomCsvExport` can write the very bytes that R would, so it now expects `--columns` to settle those files. A second reader found that this excused any refusal. It now excuses only this one, and only if the first fields differ.

**Cost.** A file that starts with a key and really ends only its rows with a delimiter needs `--columns`.
