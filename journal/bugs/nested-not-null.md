# An acknowledged NULL inside a struct became 0

**Found by** an independent tester, who read what the store assumes of Spark, Iceberg and Parquet.

**How it showed.** A table with `STRUCT<fee: BIGINT NOT NULL>` took a file with a NULL fee. `SELECT *` gave 0 for it, and a `DELETE` of another row stored that 0.

**Cause.** `CREATE TABLE` refused `NOT NULL` only on whole columns. No load checks one, and Spark believes it.

**Fix.** A nested `NOT NULL` is refused as any constraint is, and a snapshot's schema is always read as nullable, which covers tables that exist. A 0 that was stored is not repaired.

**Test.** `ChangesTest.aNotNullInsideAColumnIsAConstraintToo`.

**Cost.** A definition with a nested `NOT NULL` no longer runs.
