# A comparison with text that is not UTF-8 missed its rows

**Found by** an independent tester, who read what the store assumes of Spark, Iceberg and Parquet.

**How it showed.** `name = CAST(X'4DFC6C6C6572' AS STRING)` held for 100 rows in `count_if`, and for none in `WHERE` or `DELETE`.

**Cause.** The reader's filter has the literal as a Java string, with U+FFFD for the stray byte, and Parquet skipped row groups by that.

**Fix.** Such a condition gives the reader no filter.

**Test.** `ChangesTest.textThatIsNotUtf8IsFound`.

**Cost.** Such a condition skips no files.
