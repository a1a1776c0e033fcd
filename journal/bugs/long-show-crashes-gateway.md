# A long `show` ran the gateway out of memory

**Found by.** The developer of [the budget for unread results](large-partition-fills-gateway.md).

**Cause.** That budget counted only the jobs that Spark Connect streams. `show`, `tail` and `CALL show` gather their rows on the gateway first. A table in text also pads each cell to the longest of its column,
so 20,000 short rows and one cell of 100 KB make 2 GB.

**Options.**

| Option | Why not |
|---|---|
| A limit on the number of rows | Says nothing of their width |
| Count the tasks' replies as they are | Spark compresses these, so a small reply can unpack to more than the heap |
| Count in the compression codec, on the request's thread | Adaptive execution gathers on another thread, and an ordered LIMIT uses no codec |
| Stream the LIMIT like any result | Spark then reads every partition, where `show()` now reads one |

**Fix.** `GatherExec` gathers in Spark's stead, in the same growing steps, but uncompressed. So `BudgetedResultGetter` can count each reply before it is fetched. `AnswerSize` then adds what the answer will take, from the real widths,
before any row is unpacked. Its factors come from reading Spark's code, and were not measured.

**Wrong guesses.** We looked for a `show` by its columns' names, which Spark 4.1 leaves as they were. And an ordered input puts all the rows of a LIMIT in one task, whose uncompressed reply then filled its executor. A task now gives up at 1/16 of its heap.
The test twice found no gateway after `orderBy`, which we took for a full heap, and so packed the rows in arrays smaller than half of a G1 region. But no gateway had died: for a column, PySpark asks the process's active session for a setting, and that was an earlier test's.

**Cost.** These rows cross the network uncompressed, and count so against `spark.driver.maxResultSize`.

**Not counted.** A `show` inside a request for a schema or a plan, which no client sends. `take` is streamed, and was counted before. It puts all its rows in one task, and 600 MB of them ran the test's executor out of heap, as any such partition would. So did a `tail` of as many, since a task keeps its last rows whatever their size, as Spark's does.

**Test.** `test_slow_readers.py` gathers too much in eleven ways.
