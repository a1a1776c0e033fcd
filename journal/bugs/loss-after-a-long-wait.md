# One executor took more rows than the retry budget could replace

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** When other queries held the safer executors' slots for ten minutes, or under `coalesce`, one executor fetched most cells. Its loss
then failed the query.

**Cause.** A task gave in after declining for ten minutes, although that limit is only there to break a deadlock. A task that reads several partitions
cannot decline at all.

**Fix.** `DeclineTimer` does not count the time in which the executors that have not been tried are full. A task then waits for a slot as any of
Spark's does, for twelve hours at most. A DataFrame's `coalesce` over a grid reads it through a shuffle.

**Test.** `OneLostMachineTest`, and `RepeatedLossesTest.aCoalesceDoesNotGatherTheCells`.

**Cost.** A join may wait longer behind another query's long tasks. Under `coalesce` the join's output is shuffled, and counts among `other_rows`.
