# Wide jobs: launching a job without Spark's scheduler

## The problem

At full size a securities query would need about 2,400 of Spark's tasks, and a night of them would wait over 2,300 s for Spark's one scheduler thread. That is an extrapolation from 4 and 16 executors with
magnified thresholds. A night of 300 s allows 100 tasks for a query. Small test data hides this, since nearly every query then fits one task.

Most of those tasks only read a layout's shards where they lie. They need no placement, since the layout has decided it. So the driver can send each executor one message, and have it compute its own partitions in *lanes*.

This entry covers the first step: jobs without a shuffle, sent straight to each executor.

## Which jobs

| Option | |
|---|---|
| Every job whose RDD reads a layout, as in the prototype | A write of files asks Spark's commit coordinator about its stage, and a lane has none. A program's own function may need its session's jars |
| Call the executors from each place that runs a job | Cancellation, job groups and the leases of scratch data all hang on `JobInterceptor`, and would be written again |
| **The caller allows lanes, and the interceptor decides** | Four callers do: a grid's passes, copied sides, stored stages and a gateway's results |

The interceptor decides for each partition, since a grid's pass is one job over a union of survivors, files and other grids. Spark gets the others at once, as a job of its own.

A first plan was to refuse plans with users' code by looking at the logical plan. A DataFrame made from an RDD hides such code. So the serialiser looks instead: it refuses any class that our own loader does not have, and Python's.
Lanes have that loader, and so never see one session's class in the place of another's.

The prototype read the RDD once for each lane. Here each partition reads its own copy, as a task does, so that a failed partition's accumulators and state cannot reach another's. That costs what a task's reading costs, and is a gain still to be had.

## Failures

| Option | |
|---|---|
| Hand the whole job to Spark, as in the prototype | One killed executor made its night three times as long |
| Try again in lanes | Needs our own rules for declined tasks, full disks, damaged blocks and mistaken queries. Spark's scheduler and our plugins have them all |
| **Leave only the unfinished partitions to Spark** | A lost executor costs its own share. Errors come in Spark's words, one attempt later |

An executor answers once, so its loss also costs the partitions that it had finished. A task's would have been kept. The worst case is the same, a loss at the job's start, and the ledger grants the repeated reads as before.

With one answer, a mistaken query would not fail until all its other lanes had ended, which may be never. So an executor reports its first failure at once, and starts no further partition. What executors leave unfinished otherwise goes to Spark as one job, once all have answered. At first it was one job for each executor, which multiplied `spark.driver.maxResultSize` by their number.

A killed iterator may end early without an error. So a lane that was killed gives no result, even if its function returned.

## Sharing the cores

A pool of one thread for each core would let a runaway hold every lane on every machine. `LaneScheduler` has `QueryPool`'s rules: analysts take turns, a held query lends its lanes, and an interactive one gets a few more.
Executors report their lanes with each measurement, so fair shares count them.

A first version also capped an executor at four lanes for each core. A reader saw that four runaways in turn would then stop every other query. The cap is gone, and the number of held queries is the bound.

The same reader saw that lanes could all wait for a lost stage whose computing needs a lane. So a lane never waits for one, and leaves its partition to Spark. No test forces that case yet.

Lanes take none of Spark's slots, which only the driver could hand out. The price is that an executor can run twice as many threads as it has cores, each with a task's share of memory.

Task ids come from Spark's own counter. A range of their own was rejected, since a stored block's name has only an id's low 31 bits.

## What each change gained

Lanes are the only difference between the two builds: `753e93a2`, and that with the change of `e29f0162`. They ran in turn on 32 quiet cores, three times each. **The first run of each passed the time limit that it was given, so there are two figures and not three.**
Why the first runs were slower is not known. Every answer of the other runs matched DuckDB's.

`bench/run gateway --machines 16 --queries 10 --warm-up 1`, securities, magnified 3,000 times. For each query:

| | Spark's tasks | The gateway's CPU, s | Its messages |
|---|--:|--:|--:|
| Before | 415, 415 | 2.82, 2.87 | 7,919, 7,870 |
| With lanes | 104, 104 | 2.58, 2.63 | 5,860, 5,895 |

`bench/run race --small --scale 8 --queries 100`, securities, on four machines and not magnified:

| | Wall, s | Executors' CPU, s | The gateway's CPU, s | Spark's tasks |
|---|--:|--:|--:|--:|
| Before | 36.0, 47.3 | 498, 535 | 168, 171 | 1,925 |
| With lanes | 38.1, 35.8 | 552, 512 | 165, 161 | 1,397 |

**Three quarters of the tasks are gone, and the night is no faster.** Four machines never waited for Spark's scheduler. The whole command's CPU time was 1.6% higher with lanes.

We expected the gateway's CPU time to fall with the tasks, at 3.9 ms each, which would have been 1.2 s. It fell by 0.24 s. The figure includes a cold JIT compiler, and 5,900 messages for a query remain. Neither has been profiled, so that is the next step.
The goal is 5 tasks, apart from grids' own, and 0.8 s.

## What is left

- A job with a shuffle, a grid's join, and a reader of stored rows alone are still Spark's.
- The driver sends to every executor itself, and not down the tree.
- After a loss, the lost partitions of every job in flight become tasks, and later jobs that were planned before the loss do likewise.
- Spark's pages and a query's `progress` do not show lanes, and `StarvationGuard` does not see them.
- No lane takes work from a slow executor. A task could, after its wait for locality.
