# A row of identifiers, and a table of dates, were left out

**Found by.** An independent tester.

**How it showed.** A file of UUIDs without a header lost its first row. A table `account,opened` above a wider one was dropped as a title.

**Cause.** Any text that started without a capital counted as a name. Only numbers showed that the lines above a header were rows.

**Fix.** A field that has the shape or the prefix of those below it is no name. Dates count as numbers do, in three lines or after identifiers,
since a title may give the two dates of a period. More than 16 lines of several fields are no title.

**Test.** `aFileWithTwoReadingsIsRefusedUntilAnOptionChooses` and `aTableWithoutNumbersIsNoTitle`, in `CsvExactRowsTest`.

**Cost.** A long title, or one of three dates, needs `--header`.
