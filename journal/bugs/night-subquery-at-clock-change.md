# In a night, a comparison with a scalar subquery lost rows at a change of the clocks

**Found by.** The audit of `167f65e`.

**How it showed.** An audit compared a `TIMESTAMP_NTZ` column with a subquery's `TIMESTAMP` in New York's zone. Rows in the skipped hour fell on the wrong side.

**Cause.** A reduction computes the subquery first. It then moved the cast from the column to the constant, by a rule of Spark's that is not exact at a change of the clocks.

**Fix.** `ScalarSubqueries` only folds constants.

**Test.** `ReducedQueriesTest.aLocalTimeIsComparedWithASubquerysInstantAtAChangeOfTheClocks`, which counted 144 rows for 204.

**Cost.** A column that is cast to its subquery's type may be tested row by row, and not as a range.
