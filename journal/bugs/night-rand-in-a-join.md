# In a night, `rand()` in a join's condition failed the query

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** A correlated `EXISTS` with `rand()` in its condition was answered alone, and failed in a night with a
`NullPointerException`.

**Cause.** `SingleTaskJoinExec` runs Spark's hash join outside generated code, where Spark does not initialise the condition.

**Fix.** A join whose condition is not deterministic is left to Spark to plan.

**Test.** `ExcludedRowsTest.aSingleTaskMayDrawRandomValuesInItsJoin`.

**A second reader** found the same failure with `rand()` in a key, as in `x + floor(rand()) IN (SELECT ...)`. Leaving that join to
Spark does not help, since Spark then shuffles by the key and does not initialise it either. That was [mended later](night-hash-join-out-of-memory.md).

**Cost.** Such a join may have a shuffle that it did not have.
