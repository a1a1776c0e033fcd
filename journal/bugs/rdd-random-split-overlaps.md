# The parts of `randomSplit` over a join's RDD could overlap

**Found by.** A review of the limits in our documents.

**How it showed.** The documents warned that `joined.rdd.randomSplit(...)` could lose and repeat rows. No overlap was forced, so the tests ask for the order that rules one out.

**Cause.** Each part draws by a row's position in its partition. A join's partition has the same rows for every job, but their order depends on how tiles arrive and on which threads join them.

**Fix.** A job that reads a part of a `randomSplit` tells its tasks so, and they sort the join's rows. In Scala and Java the RDD's scope names the call. In PySpark the pickled function names the sampler,
and one that is too large to be seen is taken to be a split.

| Option | Verdict |
|---|---|
| Sort for every reader of the RDD | `take(1)` would wait for a whole partition |
| Cache the RDD that is split | A lost partition would come back in another order, and the program could no longer choose its own storage level |
| Sort for the jobs that split | Chosen |

**Test.** `ActionsTest.anRddsRandomSplitReadsSortedPartitions`, and `test_an_rdds_random_split_reads_sorted_partitions` in `test_own_spark.py`.

**Cost.** Each such job sorts the join's rows within their partitions, and may spill. Other jobs are not affected.

## Above a shuffle or a reduced scan

That fix sorted only the output of a grid or a single cell. After a `GROUP BY`, or over survivors, the order was again that in which blocks arrive. A job does not show whether the program relies on an order, but the plan does.

**Fix.** `SortLastStageIfSplit` puts a `SortIfSplit` into the last stage of a plan that reads our operators. It sorts only for a job that splits. It stands as high as it can, but below whatever goes by the order of rows,
such as `rand()`, a `LIMIT` or a user's function. Above a sort it only breaks ties. Above a grouping it goes by the keys first, since the last digits of a floating sum may differ between jobs. A top-N gets all its columns as further keys.

The rule must know that the plan's RDD may be taken. In Scala and Java, that RDD has a query of its own, which ends in objects. PySpark takes the RDD of the DataFrame's one plan, even after a `collect` has fixed that plan.
So in a context that PySpark has started, which a default setting of its own shows, every answer's plan gets the operator. A gateway's plans do not.

**Test.** `ActionsTest.soDoesOneAboveAShuffleOfSparks` and the two tests after it, `PlacedJoinsTest.anRddsRandomSplitReadsSortedPartitions`, and the test in `test_own_spark.py`, which now also splits a grouping before and after a `collect`.

**Cost.** Where the operator is not at the top of its stage, it ends a generated loop or a vector pipeline, also for jobs that do not split. That affects a Dataset's RDD, and PySpark's actions on a Spark of one's own. It was not timed.

**Without a join.** The fixes of Spark now put the same operator into any other plan whose RDD a program takes (`ActionsTest.soDoesOneOfAQueryWithoutAJoin`).

**Left as in Spark.** A shuffle that the program adds to the RDD has no plan, so no extension sees it, and its objects need have no order to sort by.
Nor is a PySpark DataFrame without our operators sorted if an action has fixed its plan before its RDD is taken. That would put the operator into every plan of such a session.

A `LIMIT`, a cache, a checkpoint and `collect_list` had [a later fix](random-split-under-a-limit.md).
