# A program that read a join's RDD again shuffled its rows again

**Found by.** A review of the limits in our documents, as `cartesian-outgrows-estimate` and `rdd-jobs-outgrow-estimate`.

**How it showed.** A `cartesian` with four partitions shuffled 1,200 rows on an estimate of 300, and `zipWithIndex` with a sort 900. On three executors a grid moved 3.9 times its estimate, and a single cell 4.5 times.

**Cause.** There were three. In local mode a cell was dropped as soon as it had been joined. On a cluster it was kept, but a further reader ran wherever Spark put it. And all of it was deleted at the end of each job.

**Fix.** The cells of a join that is read as an RDD are kept in local mode too. `ReaderPlacement` has a further reader decline until it runs where its partition's cells are, and `GatheringHandler` does so for a single cell.
A watch holds the join's scratch lease until it is closed, since it is the watch that was told the estimate.

| Option | Verdict |
|---|---|
| Store the join's output | It may be far larger than the cells, `take(1)` would wait for a whole partition, and remote readers would move it uncounted |
| Raise the estimate | It is told before the program says how often it will read |
| Keep the cells until the RDD is garbage | A finished job must leave no scratch files, which `ScratchTest` checks |
| Keep the cells for the job, the watch or the scope, and send the readers to them | Chosen |

Two joins that one task reads may want it on different executors. So only a task's first read of a grid may move it, and no reader is sent again once it has arrived.

**Test.** `RereadJoinTest.aCartesianProductStaysWithinTheEstimate` and the two after it, and `ChangingExecutorsTest.theReadersOfAJoinsRddGoWhereItsCellsAre`.

**Cost.** In local mode such a join needs disk for all its cells, as it does on a cluster. A watch keeps that space until it is closed. The readers of one partition share one executor's cores, and wait for them. None of this was timed.

**What that left,** known for a while as `rereading-outgrows-estimate`. A task that reads partitions from several executors, as under `coalesce`, must fetch some, and each executor may do so once. Each reader fetches one of Spark's own shuffles anew.
Without a watch or a scope nothing owns the cells between two jobs, so each job shuffles for itself.

**Second fix.** Under a watch, `KeepRereadResult` puts an operator above the query's last rows. A partition's first reader streams it. A second reader that would have to fetch again stores it, and all later ones read that block.
So the query's inputs move twice at most, and a bound has the reserve for that in local mode too. A reader on another executor fetches the stored result, which is the program's own traffic, as with a cached RDD.

| Option | Verdict |
|---|---|
| Refuse the fetch that passes 1.5 times | Programs that work today would fail |
| Tell a higher estimate | The first figure would not bind |
| Keep each fetched partition of the shuffle where it was read | A product of an RDD with itself needs every partition on every executor |
| Store the result at its first reading | Every program would pay, and `take(1)` would wait for a partition |
| Store it at its second reading | Chosen |

A stored partition is sorted as for a `randomSplit`. Otherwise one part could stream sorted rows, and the next read unsorted ones that a `count` had stored between them.
A program without a watch is told no estimate, so nothing is stored for it, and each of its jobs still shuffles for itself.

**Tests.** `RereadJoinTest.andAProductWithAJoinOfSparks` and the one after it, and `ChangingExecutorsTest.aProductOfAJoinsRddWithItselfStaysWithinTheEstimate`. The cost was not timed.
