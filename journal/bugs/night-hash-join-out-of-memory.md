# A single task's hash join ran out of memory, and raised errors on rows that it dropped

**Found by.** The audit of `167f65e`.

**How it showed.** In a night, a `NOT EXISTS` over 12,000 rows failed for want of memory. A cast failed on a row that an anti join drops, and `rand()` on the left
of an `IN` threw a `NullPointerException`. Spark answers all three.

**Cause.** To spare an exchange, `SingleTaskJoinExec` hashed its right side, which may be a join's output of any size, and could not spill. It ran outside generated
code, so it computed every column of every row, and initialised no random value.

**Fix.** It is withdrawn, and Spark plans these joins by the survivors' sizes. That uncovered two more defects.

- Spark cannot shuffle by a random key either, and it shuffles a block's output where it would broadcast that of its own joins. So the query with `rand()` also failed
  outside a night. `ComputeRandomKeysFirst` and `ReducedPlan` now compute such a key below the join.
- `KeepShardsInPlace` asked a sort-merge join for its partitioning before its exchanges were placed, which throws if its sides have different numbers of partitions. It now looks at the sides first.

**Test.** `SmallDriverTest.aSingleTasksHashJoinKeepsWithinMemory`; in `ExcludedRowsTest`, `aSingleTaskComputesNoColumnOfARowThatItsJoinDrops` and
`aSingleTaskMayDrawRandomValuesInItsJoinKey`; and `ComputedTablesTest.aBlockBesideItIsEstimatedOnceAndAsItIsReduced`.

**Cost.** Each outer, semi or anti join around a single cell takes a broadcast or a shuffle of the few survivors, and so one more job.
