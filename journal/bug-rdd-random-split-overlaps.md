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

**Not covered.** Only the output of a grid or a single cell is sorted. If one of Spark's shuffles or a reduced scan lies between that and the split, as after a `GROUP BY`, the order is again that in which
blocks arrive. The rows cannot be sorted there, since a job does not show whether the program relies on their order.
