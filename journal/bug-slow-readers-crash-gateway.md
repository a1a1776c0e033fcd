# Slow readers ran a gateway out of memory

**Found by.** An independent tester.

**How it showed.** Four clients each read a result of about 700 MB slowly, and a gateway of 2 GB exited with `OutOfMemoryError`. One such client did no harm.

**Cause.** Spark Connect computes a result at full speed, and keeps its responses in a map until the client has read them. `spark.driver.maxResultSize` bounds each result alone, and admission ends with the computation.

**Fix.** `ResponseBuffer` takes that map's place, and holds each batch of rows against `UnreadResultBudget`, whose [limits](../docs/sql.md#queries) cover all executions.
A result that does not fit fails with `LIMIT_REACHED`. Its jobs are cancelled, its unsent rows are dropped at once, and its client gets the error after the rows that were already sent.

| Option, judged by reading | Why not |
|---|---|
| Make the execution's thread wait | Its job goes on, and the finished partitions pile up in the same heap |
| Look at the maps' sizes now and then | A heap can fill between two looks |
| Spill to disk | It refuses less, but needs a bound too, on a disk that coordinators share |

**Test.** `test_slow_readers.py`, whose two tests fail without the fix, and `UnreadResultBudgetTest`.
The first test was wrong while it was expected to fail. Each result was one partition of 100 MB, and the very first of them filled the heap of 600 MB, which the test's executor shares, with no unread result beside it.
The same rows now come in 20 partitions.

**Cost.** Large results that are read at the same time may be refused although the heap would have held them. A client that has stopped reading keeps its room until Spark drops its execution. One private field of Spark's is set by reflection.

**Not counted.** A partition counts only once it has arrived and those before it have too. Until then only `spark.driver.maxResultSize` and admission bound it. A command's answer is not counted.
By reading, a client that turns off reattachable execution is sent its rows without flow control, so they wait in the connection's buffers outside the heap, uncounted.
