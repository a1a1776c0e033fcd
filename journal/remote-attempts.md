# Joining for a task that runs elsewhere

## The problem

To keep to 1.5 times the estimate when a machine is lost, some work must be done on a certain executor: one that still has the tiles, or one that
does not yet hold half of the rows. Spark starts a task wherever a slot is free. So a task on the wrong executor *declined*. It threw a
`CommitDeniedException`, which Spark does not count as a failure, and the driver moved the stage into a scheduling pool of its own for a moment, so that the
slot [did not go straight back to it](night-sharing.md).

That changed Spark's scheduler under its owner's feet, and it was slow. A declined task waited until the right executor had a slot.
[One fault check](last-check.md) saw four short queries stand still for 85 s, while 15,000 of their tasks declined.

## Options

| Option | Verdict |
|---|---|
| Preferred locations | Not built. Spark drops a preference after 3 s, so it guarantees nothing. It is also fixed before the stage starts, and a loss decides where work belongs |
| Have Spark kill the task and start it again, by its public `killTaskAttempt` | Not built for the grid. It is declining by another name, and without the pool the livelock returns. It serves two rare cases, below |
| Let a task change executor between any two slices | Not built. When the second executor is lost, the task has passed on rows that it cannot take back. It must fail, and what it joined on the first is lost too. On three executors that is more than the budget |
| The same, with each slice's rows held back until the slice is whole | Not built. A slice's output has no bound, so it would go to disk, and a `LIMIT` could not stop it |
| **A task that has given no row has the right executor join for it** | Kept |

## How it works

The scheduler answers `Move(executor)` where it used to answer `Decline`. The task then makes a new attempt, which asks and joins on that executor, on a thread that
has no slot. To the scheduler it is an attempt like any other, so the three rules by which every slice counts once are unchanged.

- The task pulls rows in batches of 256 KiB. The joining side holds two batches at most, and the task holds two.
- Batches are numbered, so one can be asked for twice. If the executor is silent for 3 s, the task asks by way of the driver, whose request fails when the executor is given up.
- The joining executor keeps those tiles. Losing the task's executor therefore costs only what that executor had fetched itself.
- A lost map output is mapped again by the task, since a scan may need Spark's shuffles, or Python. The command travels with a batch.
- An executor takes commands only after it has run a task of ours. If it has not, the driver sends it an empty one first.

**One new way to a wrong answer had to be closed.** An attempt used to be given up only when its task had ended. Now its executor can be lost while its task lives. If that task's `LIMIT` is met just
then, its rows would stand although its slices have gone to others. So `stoppedEarly` can now be refused, and the task then fails.

Two cases cannot be handed to another executor. One is a second attempt that has waited while the first finished. The other is a task of a
[join in place](in-place.md), which is Spark's own generated code, on an executor that came too late for a copy. The driver has Spark kill these tasks, which is no failure either.

## What the simulation found

Its tasks now keep their slot on one machine and join on another. New tests kill either end of a remote attempt, stop the consumer at that moment, and make moves fail.

| With `Move` simply in place of `Decline` | Rounds that failed, of 3,000 | Now |
|---|--:|---|
| Unstarted partitions were saved for executors that had lost work to redo. But one loss can now leave such work on every survivor, and the count was short | 2 to 19, by test | An attempt that has not begun goes at once to an executor that has such work and nobody to do it |
| A slow machine's first tasks moved away, and its last then took a cell alone | 1 | They move only if the other executors suffice for all cells |

Two defects were then planted. Without the refusal of `stoppedEarly`, 106 of 3,000 rounds had a slice twice. Without keeping the tiles, 14 to 38 exhausted the budget.

A run of 20,000 rounds found two more ways, in rules that this work had not touched. Cutting up the last cell could spend the cover for a loss. And a machine that kept coming back was given a cell
on a budget that still owed its predecessor's output. Both are mended. **That run still does not pass, and did not before:**

| Of 20,000 rounds | With declining (`167f65e`) | Now |
|---|--:|--:|
| One machine is lost, once, and the budget is exhausted | 0 | 0 |
| It is lost, comes back and is lost again, and the budget is exhausted | 4 | 2 |
| A round is [slow enough to pass the simulated hour](placement-simulation.md), in each test | Up to 6 | Up to 5, with the same seeds in the failures that were shown |

In the one of those two that we read, every task ran on the machine that had come back, and the last of them had to take all that was left.

## On a cluster

`RemoteAttemptsTest` leaves a join one slot on three executors, where a declining task would wait for the other job to end. It streams over 2 GB through heaps of 768 MiB, and kills or freezes either side.

| `faults/run`, on one overloaded computer | Faults | Results compared | Checks kept |
|---|--:|--:|---|
| `strike --seed 7 --seconds 660`, at `63f04cc` | 25 | 453 | 22 of 22 |
| `strike --seed 24 --machines 4 --seconds 360`, with kills, freezes, full disks, corrupt shuffles and mute machines, at `62ccbab` | 14 | 239 | 21 of 22 |
| `ledger`, at both | 3 | | 6 of 6 |

The broken check was *nothing hangs*. A load and two queries of the stock Python client got no reply after the active gateway's machine was killed under them, which also ended their tasks.
In that run 21 of 79 joining queries made a remote attempt. Their `other_rows`, which include those attempts' output, were 6% of their shuffled rows. A night was not timed before and after.

## Wrong guesses

- We expected the rules for spreading work to go with declining. They say where work belongs, and only the way of getting it there has changed. The scheduler has become about 60 lines longer, and the
  Spark side about 600.
- We first passed a remote attempt's error to its task as it was. But an executor [leaves when a task finds its disk full](silent-machines.md), and the healthy one would have left. The joining
  executor now hears of the failure first, and the task's copy is marked as another's (`RemoteFailure`). No test fills a disk under a remote attempt on purpose.

## Not done

A join still has a fixed number of tasks, and a task that has begun does not move. So executors that come late [may still stay idle](idle-cores.md). A remote attempt leaves its task's core free
and takes one on an executor that may have none to spare; the choice of executor looks at the rows that each holds, and not at its load.
