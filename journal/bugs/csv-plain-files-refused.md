# Plain CSV files were refused

**Found by.** `VersionsTest`, and an independent tester.

**How it showed.** Four files were refused: `x` above `text`; a day with only its header, beside days with rows; a balanced journal with the memo `Lump sum`;
and a title with the line `Account,12345678`.

**Cause.** `text` is a usual name, and so seemed a second header. Each file's header was judged alone. A fee of 0.00 equalled a running sum of zero.
Any number in a title's second line made it a table.

**Fix.** Where all lines are lower-case words, the second is no rival. A file of one doubtful line is judged again by the other files' names.
A zero beside another amount is no sum in a full row. A line that starts with a usual name is a title's label.

**Test.** `aFileWithOneReadingLoads` and `aDayWithoutRowsHasTheHeaderOfTheOthers`, in `CsvExactRowsTest`.

**Cost.** One more small job for a load with such an empty day. A lower-case title above a table of only lower-case words is taken for the header.
