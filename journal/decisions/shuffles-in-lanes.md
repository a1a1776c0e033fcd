# Shuffles in lanes, and a grid's computed inputs

## The problem

After the [first wide jobs](wide-jobs.md), a magnified securities query still took 56 of Spark's tasks on 4 executors, and 104 on 16. The goal is under 5, apart from grids' own.
Spark's event log of one night of ten queries on 4 executors showed where the 560 came from:

| Tasks | Of | Why they were not in lanes |
|--:|---|---|
| 96 | Storing a grid's input that is not repeatable | That one caller did not allow lanes |
| 288 | Three passes over those stored rows | A lane had to read a layout |
| 116 | The shuffle inside an `ORDER BY` with a `LIMIT` | Adaptive execution does not submit it. Spark's scheduler finds it below a job of one task |
| 4 | A shuffle of adaptive execution | Lanes wrote no shuffle |
| 37 | Grids' joins | They stay |
| 19 | Jobs of one or two partitions | They stay |

We had expected adaptive execution's shuffles to matter most. They were 4 of 560, and a plan that only registered their outputs would have left the other 500. Two of the ten queries had nearly all the tasks, so another night will divide otherwise.

## Writers

| Option | |
|---|---|
| Register what lanes have written, and submit the stage to Spark for the rest, as in the prototype | Spark computes every missing output, so it must wait for all lanes. A mistaken query would not fail until then |
| **Run the stage as a job whose results are its `MapStatus`es** | Failures, cancellation and relaunches are those of any wide job. A partition that is left to Spark is a result task that writes an output |

`MapOutputs` registers the outputs once it has all, and then drops those of executors that have gone meanwhile. It adds up the statistics itself.
Spark's tracker leaves lost outputs out of them, and adaptive execution never reads a partition that seems empty, so one loss at that moment could have dropped rows.

Spark's scheduler never hears of such a stage, and so would ignore adaptive execution's cancellation of it. `JobInterceptor` now passes that on.

Only a query that will not be run again, as a gateway's, has its shuffles written in lanes. A program's own listeners go on seeing its stages.

## Readers

A lane reads only a shuffle that is complete. After a failed fetch it leaves its partition to Spark, whose task meets the same failure and has the output made again.

| Promise | How it holds |
|---|---|
| Exact answers | If any shuffle in a job's lineage is checksummed or indeterminate, lanes neither write nor read one. Spark can only roll back readers that it knows |
| 1.5 times the estimate | Each lane reports what it fetched, also when it fails. The ledger grants that much again before Spark gets the partition, and the task's end corrects it |
| The same, without a fault | A preview's results have no bound, and lanes drop those over their budget. That would be a second fetch, so a preview's readers stay tasks |

Counting every unfinished lane as a whole fetch would have needed no report. But one loss fails nearly every reader, and would then have spent the budget for a second fetch before Spark had begun.

## Computed inputs

An input that is computed from a layout in place now stays in `SplitCache`, so later passes reach it by one call to each executor. Equal rows are not combined there, since another scan may give them in another order.
An input that reads a shuffle, stored rows or a heavy key stays in Spark's cache, which spills: computing it again would move rows.

## What each change gained

`bench/run gateway --machines 4 --queries 10 --warm-up 1`, securities, magnified 3,000 times. Single runs on a busy machine, where only the counts mean anything. Every answer matched DuckDB's. For each query:

| | Spark's tasks | The gateway's CPU, s | Its messages |
|---|--:|--:|--:|
| `72245db3` | 56 | 1.85 | 2,922 |
| With shuffles and readers of stored rows in lanes | 15 | 2.06 | 1,929 |
| Also with inputs stored in lanes, and computed ones in `SplitCache` | 5 | 2.00 | 1,775 |

The last two rows also have the tree of commands, which changes messages and no tasks. Of the 5 tasks, nearly 4 are grids' own. **The gateway's CPU time has not been shown to fall.** The layered night ends at 10 tasks, with no figure from before. Nothing was measured on 16 executors.

## What is left

- A shuffle that a grid's join writes, and everything after a checksummed shuffle, is Spark's. So are all the readers of a shuffle that has lost an output.
- The shuffle inside a `LIMIT` is found only below a job with results, and not below another shuffle.
- Readers are dealt out in turn, and none takes work from a slow executor. Each still asks every executor for its blocks, so shuffles are capped at 1,000 partitions. One that follows a layout's shards is not.
- The bytes that a failed lane fetched are missing from `network_bytes`. Its rows are counted.
- A grid takes as many passes as before.
- The fault harness aims at no lane that reads a shuffle.
