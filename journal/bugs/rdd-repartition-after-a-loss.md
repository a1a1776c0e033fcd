# A join's RDD lost and repeated rows when it was repartitioned and an executor died

**Found by.** The audit of `167f65e`.

**How it showed.** On a user's own Spark, `join.rdd.repartition(18)` missed 19,626 of 269,587 rows after a lost executor, and gave as many
twice.

**Cause.** `RDD.repartition` deals rows out by their position. Our RDDs claimed to give their rows in a fixed order, so Spark ran only the
lost tasks again.

**Fix.** The RDDs of a join, of a single cell and of a reduction's survivors are `UnorderedRdd`s. Spark then recovers as it does above its
own joins.

**Test.** `ActionsTest.aJoinsRddDoesNotClaimAFixedOrder`, which failed without the fix.

**Cost.** After a loss Spark runs such a stage again as a whole, or fails the job if some of its results have been given. SQL and DataFrames
are not affected.
