# Joins that left cores idle

A join could hold a night up while most cores did nothing. There were three causes. Two are mended, and one is not.

All runs here were on a computer with three to four times more work than cores, once each. Trust their counts and CPU times more than their durations.

## A request for every slice

A cell that is far too large for its memory is cut into thousands of slices of about a millisecond. Each cost a request to the driver, and an executor makes
one request at a time, so that the driver knows exactly which tiles it holds. [Seed 9106](../checks/last-check.md) of the fault check met this. We ran its query, `banded`, alone:
500,000 transfers, 16 workers, 256 KiB for a cell, and one executor of 4 cores. In 16 of 20 samples of the tasks' stacks, the task was in a request or waiting to make one.

| Option | Verdict |
|---|---|
| Price each slice in the planner (`9fc08a9`) | Taken back [before](../checks/fuzzing.md). It also leaves the request as dear as it was |
| Ask without the executor's lock while a task stays in its cell | Not built. The driver would still answer 118,000 requests, which took over 35 s of its CPU |
| **Hand slices out in runs** | Kept |

A task asks for as many slices as it would join in 100 ms at its last run's pace, and for twice as many as before at most (`RunPacer`). It gets them from the fetch group that it is in, and
no more than its even share of those that wait, as in guided self-scheduling (Polychronopoulos and Kuck, 1987). A run fetches nothing, so the accounting is untouched. Its slices are recorded
with the attempt like any others, so they are committed, repeated and given back by the same rules. Slices that take over 50 ms come one by one, as before.

| | Slices | Requests | Executor's CPU | Driver's CPU | Time | Cores at work |
|---|--:|--:|--:|--:|--:|--:|
| `banded`, before | 118,272 | 118,276 | 200 s | 43 s | 201 s | 1.0 |
| `banded`, in runs | 118,272 | 2,227 | 152 s | 8 s | 47 s | 3.2 |
| The fuzzer's seed 3451693, before | 1,477,014 | One a slice | | | Stopped after 200 s, in its first join | |
| The same, in runs | 1,477,014 | 23,000 | | | Both its joins in under 170 s | |

With enough memory, `banded` takes 2 s of CPU in its tasks. So 256 KiB still costs it 60 times the work. That is the price of [joining out of core](sifting.md), and no longer of waiting.

## Too few tasks for the work

A join's tasks are counted from a forecast, and Spark cannot add any to a running stage. The forecast knows nothing of what a condition costs, and in a crowd it is divided by 8.
One ring held 100 queries up for eight minutes with 3 of 32 cores busy. We did not have that ring, and used a self-join of 10,000 transfers whose condition hashes a long string.
It is forecast at 24 ms, takes 23 s of CPU, and gets one task and one slice.

| Option | Verdict |
|---|---|
| A task for every slot, always | Not built. A driver launches [about 5,000 tasks a second](night-sharing.md), and a small query would cost one for each core of the cluster. A task that starts where no cell is ends at once, too |
| Cancel a join that overruns, and plan it again | Not built. Its rows would be shuffled twice, which breaks the promise of 1.5 times |
| **Let idle cores join for a task that has proved long** | Kept |

After a second, a task starts a thread for each core of its executor on which nothing is joining (`ParallelSliceJoiner`). The threads take slices from the task's run, and hand their rows to the task.
A slice of a cell that is in memory is first cut finer, which costs next to nothing, since all threads share its indexes. The task asks again only when all its threads have finished, so the scheduler
sees just a faster task. A thread ends after its slice if another task needs the core. Each has its own copy of the expressions, as a task has, since a user's function may keep state.

| | Tasks | Executor's CPU | Of that, on the task's thread | The task's time |
|---|--:|--:|--:|--:|
| Before | 1 | 29 s | 23 s | 56 s |
| With idle cores | 1 | 29 s | 8 s | 19 s |

Only joining threads are counted, so the extra ones compete with Spark's other tasks and with reductions. Spark's metrics of a task leave their CPU time out.

## Executors that come later: not mended

In seed 9106 the join was planned for one executor, and the four that came later stayed idle. They still would. Only a task can bring rows into a stage's output, and a join has no more tasks than there were slots.
Spare tasks, one for each cell, would wait for a new executor. But the gates that order a night read a join's open tasks as its demand for slots and memory, so spare ones would hold other joins back.
This belongs with the scheduler that is to replace those gates.

## Under faults

Seed 9106 was struck once more with both changes, with the arguments that [the last check](../checks/last-check.md) gives. It broke none of 22 checks in 21 faults and 436 results, and 51 of its queries had cells too large
for memory. A seed does not fix the timing, and this one had passed before without any fix, so the run shows only that nothing else was broken.

## A wrong guess

`RunsOfSlicesTest` holds runs to all the promises of the scheduler's simulation. Its first form drew each run's length from the simulation's own random numbers, and seed 724 then passed the limit of
one simulated hour. We blamed a task for hoarding the slices of a heavy piece, and weighed the even share by rows. The round then ended at the very same millisecond. Its heavy cell is a single slice on a slow machine, which
no run touches. The extra draw had only changed that slice's random duration from 32 minutes to 53, and the test runs the round twice within its hour. The lengths now come from a counter, and the weighing is gone.
A second reader checked this by putting the first draw back. Seed 724 alone fails, as described, and all 3,000 seeds pass when each of the two runs has an hour of its own.
