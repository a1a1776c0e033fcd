# A DELETE overwrote a column in the rows that it kept

**Found by** an independent tester, who read what the store assumes of Spark, Iceberg and Parquet.

**How it showed.** A column named `__row_operation` became 6 in every rewritten file.

**Cause.** Spark adds four columns of its own for `DELETE`, `UPDATE` and `MERGE`, and finds them again by name.

**Fix.** Those statements refuse a table with one of the four names. Loads and queries of it go on.

**Test.** `ChangesTest.aColumnThatSparkWouldOverwriteStopsTheStatement`.

**Cost.** Such a table cannot be changed by those statements until its column is renamed.
