# Placement under a simulated host

## The problem

A fault on a real cluster takes seconds, and the orders of events that matter are rare: a machine must die between one task's last
slice and its neighbour's. `JoinStageScheduler` knows its host only through a small interface, so `JoinStageSchedulerTest` gives it a simulated one.
Plans and tile counts are real. Tasks land anywhere, machines freeze, die and wake, attempts fail or run twice, outputs are lost,
and consumers stop early. A round takes about 10 ms.

## What it found

1. **A wrong answer under LIMIT,** in about 1 round in 60 of those that provoke it. Only the first task to stop early was remembered. The
   second's slices went back to waiting although its output stood, and were given out again once the first's output was lost. Now
   each keeps its slices until its own seat is asked for again.
2. **One lost machine exhausted the slack** in 33 rounds, among 3,000 of which those with three or more machines and a grid of the
   planner's own choice were run. The causes:
   - Seats that were sealed on the dead machine were repeated on different survivors, and each fetched the same cell. Now, if the slack
     could not pay for that, the first survivor to ask becomes the *heir*, and the others decline. Where the slack is ample, work still spreads.
   - Tasks that joined a cell already on their executor used up the seats, so that the last seat had to take a second cell, and
     with it two thirds of the rows. The last fresh seats are now kept until three executors have work.
   - Patience with declining was counted once for the whole round, so after 20 s it was gone. It is now counted for each seat,
     and [is far longer](../decisions/one-lost-machine.md).
   - A task turned to another lot of its executor before its own was finished, which dropped its own and fetched it again.
   - One cell had over half of the rows. No placement helps there, and the estimate now carries a reserve.

   After these, none of 6,000 rounds was exhausted, on any number of machines and any grid. But 4 of 25,000 were: the dead machine's one
   unfinished seat began work on another survivor, was the last to be left, and could not move to the heir. The last fresh seat is now
   kept for the heir, and none of the 25,000 is exhausted.

## Wrong guesses

- The fourth cause depended on the order of a hash set, which differs from one JVM to the next, so its failures came and went with
  the same seeds. The simulation now draws that order from the seed.
- The first runs reported hangs, in rounds with cells too large for memory. They were the simulation's fault: it charged each piece
  of such a cell for all the rows that the piece reads, so that a round meant to take a minute took over an hour. Work is now scaled
  to add up to the round's intended length, and the limit of one hour is unchanged.
- A repeat under a new Spark stage was taken for a second query, and allowed beyond the slack. But a later job of the *same* query
  remakes lost outputs under a new stage, and a fault run on a real cluster saw 2.00 times the estimate. A query is now told by its SQL
  execution. The simulation could not have found this, since it shared the assumption.

## Limits

The simulated scheduler offers free slots at random, and holds one query. It says nothing of how long declining takes under Spark's own.

One of the 25,000 rounds (`-Drounds=25000`, seed 23457) still trips the limit of one hour. It has one cell, 16 seats and 16 one-core
machines. The slack is all reserved for losing that cell's executor, so nobody may help, and that executor does the 16 slices alone. It
has finished 15 when the hour ends. That is slow and not stuck, but the test cannot tell the two apart.

We looked again, and left both the test and the system as they are. The round is given 16 minutes of work, and a machine may be four
times as slow, so the hour can pass with no fault at all. Help would need a second copy of the cell to count as cover for the first,
and to be kept until the round ends. That would at best halve a join that has one cell for 16 machines, which is the planner's to avoid.

It is now the known issue `large-cell-gets-no-help`. With a longer limit the round ends after 63 minutes, or 69 if another machine comes and goes, and its cell is fetched only once. Seed 16315 passes the hour
in the same way, with two cells of which one is on a slow machine.
