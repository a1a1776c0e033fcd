# `28-01-26` and `9.` became text

**Found by.** An independent tester.

**How it showed.** Columns of `28-01-26`, of `5.1.26` beside one word, and of `9.` and `100.` loaded as text.

**Cause.** Short dates were known only with dots, and only if the column had nothing else. No notation read a point without places.

**Fix.** Such a column is refused until `--date-format` or `--types` says what it is.

**Test.** `CsvExactRowsTest.whatIsNoTextIsNotLoadedAsText`.

**Cost.** Ordinals such as `1.`, and codes that are all valid dates, need `--types`.
