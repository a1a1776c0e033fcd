# `randomSplit` of a join lost and repeated rows beside a column that changes

**Found by.** A tester who read the fixes for random splits of maps.

**How it showed.** With an age by the clock beside each id, some rows were in neither split and others in both. Spark's own splits were right.

**Cause.** Unless they were groups, the rows were dealt out by a hash of all columns that have an order, and each split reads the clock anew. By then the
optimiser had made the clock a constant like any other.

**Fix.** Before the plan is optimised, `ChangingColumns` follows the clock, draws, order-dependent aggregates and users' code to the columns that they feed.
Those stay out of the hash, and are sorted by last. If no other column is left, the rows go to one partition.

**Test.** `ActionsTest.norByAnyOtherColumnThatChanges`.

**Cost.** A split has no more busy partitions than its other columns have values, so one whose columns all come from a UDF or `mapPartitions` runs in one task.
A sample of a join that was sorted within partitions by all its columns cannot be told from a split, and is sorted in the same way.

**Not covered.** `TIMESTAMP 'now'` was [mended later](random-split-of-a-parsed-clock.md). A draw over a join,
such as `monotonically_increasing_id()`, still gives a row another value in each action.

**A second reading** found that a column which is nothing but the clock was folded to a constant together with its mark, and so was still hashed. Constants are now
left out of the hash.
