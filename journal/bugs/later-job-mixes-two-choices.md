# `toLocalIterator` and a cached RDD mixed two choices after two executors were lost

**Found by.** A developer, who read for the fixes of [a shuffle](changed-map-output-overlooked.md) and [a cached DataFrame](cache-mixes-two-choices.md).

**How it showed.** A test deleted a map output and both copies of its input between two jobs. Of 2,000 ids, one action then gave 1,989 rows with 1,780 ids, and the other 2,003 rows with 1,768.

**Cause.** The map output was made again with other rows. Spark then runs again or fails only the jobs that are running, and knows nothing of what earlier jobs have handed out or cached.

**Fix.** `StoredMapInputRdd` gives a map task the checksum of the output that it replaces, and the task fails with `WORKERS_LOST` if its own differs. It does so in three cases:
the job takes only later partitions of a result, a cached RDD above holds rows, or a part of a `randomSplit` has read the shuffle.

Refusing to compute the partition at all, as for a cached DataFrame, would also fail the many queries whose rows come out the same, such as most with `mapPartitions`.

**Test.** `ArbitraryChoicesTest.soIsAnRddThatAProgramCaches` and the three tests after it.

**Cost.** Such a job fails after a double loss, also where the difference would have done no harm, as in the last digits of a partial sum.

**Another action in between** could still replace the lost output unnoticed, since the check looked at the job that was running. Now the shuffle remembers any job that has taken only some partitions, as it did a split, and holds every other job to the same rows.
That replaces the first and third case by one. No job tells which iterator it belongs to, so after `take(1)` a later action on the same plan fails too if lost rows come out otherwise. `norDoesAnotherActionMakeThatChoiceForIt` tests it.

**Not covered.** A shuffle that a program adds to an RDD is left as in Spark.

**A cost that an independent tester found.** PySpark broadcasts a function of over 1 MB, and a job with such a function is taken for a split. Over `join.limit(n).rdd` it now fails after one loss, in 3 of 3 runs.
The fix stays, since a real split with such a function would otherwise overlap in silence.
