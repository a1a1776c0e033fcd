# The parts of `randomSplit` overlapped when a cache was filled again

**Found by.** An independent tester, for a cached RDD. Reading for the fix found a cached DataFrame and a checkpoint too.

**How it showed.** `count()` filled the cache of a join's RDD, an executor died between two parts, and the parts shared and lost rows.

**Cause.** Only a job that splits sorted the join's rows. The first part read the cache in the order of arrival, and the second filled it again in sorted order.
A checkpoint needs no loss for that: the first part computes the rows, and another job computes them again to write them.

**Fix.** Rows that are kept get the same order whoever computes them, or else their order is checked.

| Kept as | Now |
|---|---|
| A cache or checkpoint of a query's RDD | Every job that may fill it sorts. The job names the RDDs below the cache to its tasks, so its other joins are not sorted |
| A cached DataFrame | A split sorts what it reads from the cache. Sorting as the cache is filled would slow every cached join |
| A cached DataFrame with an order, or a checkpointed DataFrame | The keys of its order may be gone, so a split keeps that order, and fails with `WORKERS_LOST` unless the first part saw the same |

The first attempt took a job that fills a cache for a split in every respect. By reading, that would have bound the plan's shuffles to their first rows even after `unpersist`.

**Test.** `ActionsTest.theSplitOfACachedRddOutlastsTheLossOfItsBlocks` and the three tests after it.

**Cost.** Caching a join's RDD sorts its partitions once. The cached RDD of a `LIMIT` without an order fails, as its split does, if it must choose again and chooses otherwise.
