# A stock client's single cell could be fetched any number of times

**Found by.** A tester who read the fix for [rows that moved while Spark Connect planned](rows-move-while-connect-plans.md).

**How it showed.** A PySpark query was reduced to a single cell, and the executor that held its output was killed twice. It completed with 19,602 rows shuffled for an estimate of 8,712.

**Cause.** A cell noted its query's execution when it was planned, and Spark Connect plans before that begins. So each new stage counted as another program, with two fetches of its own.

**Fix.** The cell notes the execution when its join begins, as a grid does.

**Test.** `ChangingExecutorsTest.aSingleCellThatWasPlannedEarlyIsNotFetchedAThirdTime`.

**Cost.** Such a query now fails with `SLACK_EXHAUSTED` if two executors that have fetched its cell are both lost, as it always did under `./hypercube`.
