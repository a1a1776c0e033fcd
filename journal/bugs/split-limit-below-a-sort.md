# An RDD's `randomSplit` overlapped under a `LIMIT` that was sorted or grouped

**Found by.** An independent tester, with PySpark.

**How it showed.** `join.limit(20000).orderBy(...).rdd.randomSplit` had about 3,000 rows in both parts, with no fault.

**Cause.** `SortLastStageIfSplit` did not look below a sort, a top-N or a grouping. The `LIMIT` there took its rows in the order of their arrival.

**Fix.** It goes on below them if the same stage has a `LIMIT`.

**Test.** `ActionsTest.anRddsRandomSplitLimitsTheSameRowsBelowASortOrAGrouping`.

**Cost.** One more sort, only in a job that splits.

**Still open.** The same tester found that `join.rdd.map(f).cache()` overlaps if another action fills the cache, and an executor is lost between the parts.
The cache holds the rows as they arrived, and a lost partition is made again in sorted order. `ActionsTest.theSplitOfACachedRddOutlastsTheLossOfItsBlocks` shows it.
Sorting in every job that fills an RDD's cache would mend it, but would also subject all those jobs to the check that fails a changed `LIMIT`. That was not built.
