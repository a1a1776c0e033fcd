# Slow readers ran a gateway out of memory

**Found by.** An independent tester.

**How it showed.** Four clients each read a result of about 700 MB slowly, and a gateway of 2 GB exited with `OutOfMemoryError`. One such client did no harm.

**Cause.** Spark Connect computes a result at full speed, and keeps its responses in a map until the client has read them. `spark.driver.maxResultSize` bounds each result alone, and admission ends with the computation.

**Fix.** `ResponseBuffer` takes that map's place, and holds each batch of rows against `UnreadResultBudget`, whose [limits](../../docs/reference/sql.md#queries) cover all executions.
A result that does not fit fails with `LIMIT_REACHED`. Its jobs are cancelled, its unsent rows are dropped at once, and its client gets the error after the rows that were already sent.

| Option, judged by reading | Why not |
|---|---|
| Make the execution's thread wait | Its job goes on, and the finished partitions pile up in the same heap |
| Look at the maps' sizes now and then | A heap can fill between two looks |
| Spill to disk | It refuses less, but needs a bound too, on a disk that coordinators share |

**Test.** `test_slow_readers.py`, whose two tests fail without the fix, and `UnreadResultBudgetTest`.

**Cost.** Large results that are read at the same time may be refused although the heap would have held them. A client that has stopped reading keeps its room until Spark drops its execution. One private field of Spark's is set by reflection.

Large partitions, and clients that cannot reattach, [needed a second fix](large-partition-fills-gateway.md).
