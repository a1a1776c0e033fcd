# A worker that lost a kept cell's file failed the query

**Found by.** A tester who read the fix for [accusations with small cells](accusation-with-small-cells.md).

**How it showed.** One living executor's scratch files were deleted between a join and its `GROUP BY`. The query failed with "Cannot read".

**Cause.** A lost output is made again on the executor that has kept its cells. That executor went on saying that it had them, so every attempt failed alike.

**Fix.** An executor that cannot read a cell back, or finds it altered, gives up all its cells of that join. They are fetched again, which the retry budget
covers as it does that executor's loss.

**Test.** `ChangingExecutorsTest.anExecutorThatHasLostItsFilesFetchesItsCellsAgain`.

**Cost.** One damaged file may cost all of that executor's cells.
