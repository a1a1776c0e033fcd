# A cached DataFrame mixed two choices after two executors were lost

**Found by.** An independent tester, who read Spark's scheduler.

**How it showed.** A cached `limit(100000).repartition(24)` had 100,238 rows after two executors were killed at once, and a cached `dropDuplicates` had 20,047 rows with 18,701 keys.

**Cause.** Both stored copies of a shuffle's input were gone, so it was computed again and came out otherwise. Spark ran its reducers again, but they took the cache's surviving partitions as they were.

**Fix.** `StoredMapInputRdd` does not compute a partition again while a cache above it holds rows. `RebuildLostCaches` plans such a cache afresh for the next query.

The first idea was to drop the cache as the stage starts. But a machine that has lost power is listed as a holder for some seconds more, so only the task knows that both copies are gone.

**Test.** `ArbitraryChoicesTest.aCacheAboveThemIsFilledAgainAsAWholeOrNotAtAll`.

**Cost.** A query that was planned before such a double loss fails with `WORKERS_LOST`.

An RDD that a program caches itself had [a later fix](later-job-mixes-two-choices.md).
