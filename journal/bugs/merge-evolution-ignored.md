# A MERGE dropped the column that it was told to add

**Found by** an independent tester, who read what the store assumes of Spark, Iceberg and Parquet.

**How it showed.** `MERGE WITH SCHEMA EVOLUTION` was acknowledged without the source's new column.

**Cause.** Spark ignores the clause for a table that does not offer it.

**Fix.** The clause is refused.

**Test.** `ChangesTest.aMergeDoesNotPretendToAddColumns`.

**Cost.** A statement with that clause no longer runs.
