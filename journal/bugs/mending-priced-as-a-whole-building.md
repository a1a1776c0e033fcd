# A few lost executors could fail a query over a layout

**Found by.** [The check after the bug round](../checks/check-after-the-bug-round.md), in which five queries failed because "the layout was lost too often". Two killed executors were enough. Its logs were not at hand, so the cause is from reading.

**Cause.** A query may have three whole buildings' rows moved. [An earlier fix](third-loss-of-a-layout.md) counted a mending by its rows, but only once it had succeeded. It still counted as a whole building before it began, if it broke off,
and if it failed without moving a row. So the first building, a mending that a second kill broke, and the next mending left no room for a fourth, however few shards that lacked.

**Options.** Forecasting a mending from the executors that are alive is wrong as soon as another dies. Falling back to the tables would break the estimate that the query has been told.

**Fix.** A building's rows are known exactly once its shards are placed, before any moves. It is given up there if the query that began it cannot afford them, and otherwise counts with just those rows, whether it succeeds or breaks off.
A query that is refused takes nothing from the others, which begin a building of their own.

**What remains.** Three losses during a first building still spend the budget, since each loses all of it. `SLACK_EXHAUSTED` is the promise on shuffled rows, and stays.

**Test.** `RepeatedLossesTest.aMendingCostsOnlyTheRowsThatItMoves`.
