# A database shell's lines became rows, and more amounts and dates became text

**Found by.** An independent tester.

**How it showed.** In tables of text, sqlcmd's `----,----` and psql's `(2 rows)` were loaded as rows. `Rs. 9.50`, `9,50 руб.`, `30. Jan 2026` and
`Monday, January 5, 2026` made their columns text, without a note.

**Cause.** Only a column of numbers or a wrong width exposed such lines. `CsvLookalikes` did not know these spellings.

**Fix.** All are refused with the option that reads them.

**Test.** `CsvExactRowsTest.whatIsNoTextIsNotLoadedAsText`.

**Cost.** Such files need an option. `5.1.26` stays text, since versions are written so too.
