# The parts of `randomSplit` overlapped under a LIMIT, and above a stored join

**Found by.** An independent tester, with PySpark on two executors.

**How it showed.** Of about 1,900 rows, 419 were in two parts under a `LIMIT`, 174 above a shuffle of a cached join, and 256 above an exploded `collect_list`. A grouping of a checkpointed join overlapped too.

| Split | Cause | Fix |
|---|---|---|
| A DataFrame's, under a `LIMIT`, an `OFFSET`, a sample or `rand()` | Each part is a query, and chose its own rows | `RepeatChoicesOfRandomSplit` gives the input an order without ties. A cache or a checkpoint keeps its own order |
| PySpark's RDD, under a last `LIMIT` | `CollectLimitExec` has a shuffle inside it, above our sort | `GatherFirstRowsExec` does that shuffle, and numbers the rows, by which a split sorts them |
| An RDD's, above a cache or a checkpoint | The plan no longer showed our join | `SortLastStageIfSplit` looks into caches. Our checkpoints are noted as a job fills them |
| An RDD's, above `collect_list` | The groups were sorted, but a list had the order in which its pieces arrived | A split also sorts the input of such an aggregate |

Sorting each list was dropped, since two lists of one group would no longer line up. Caching the DataFrame was dropped, since nothing would free that cache.

**Test.** In `ActionsTest`, `soDoesOneAboveAShuffleOfACachedJoin` and the six tests after it. The tester's two scripts now show no row in two parts for these cases.

**Cost.** Nothing was timed. A DataFrame's split under a `LIMIT` computes the whole join and a top-N, where it used to stop early, and its rows need not be those that `collect()` chooses.
A draw below a split costs one more shuffle and sort. A sample of a join that was sorted within partitions cannot be told from a split, and pays the same.
The rows of PySpark's last `LIMIT` carry 8 more bytes unless they are collected.

**Left for [a later fix](random-split-after-a-loss.md).** An RDD's `LIMIT` keeps its choice in a shuffle. If that is lost between two parts, it chooses again. Stock Spark does the same where its input has no fixed order: with the input of
`anRddsRandomSplitOutlastsTheLossOfWhatALimitHasKept`, but no join and no extension, 63 of 500 rows were in both parts after the loss, and none without it.
That shuffle may run before anyone knows of a split, so a sort there would have every `limit(10).rdd` compute its whole join. Storing its input twice has not been tried.
