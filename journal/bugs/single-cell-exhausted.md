# A machine that was suspected and then lost could fail a single cell's query

**Found by.** A tester who read the fix for [a machine that was lost twice](machine-lost-twice.md).

**How it showed.** An executor that was cut off had the cell's output discarded, was given the cell itself, and was then lost. The third fetch was refused with `SLACK_EXHAUSTED`.

**Cause.** A single cell kept none of its rows, so each attempt fetched them, and the estimate pays for two. A larger reserve would not do, since an output can be discarded any number of times.

**Fix.** An executor keeps the cell's inputs on its disk until the query ends, as it keeps a grid's cells (`CellInputStore`). The second fetch may still go to any executor. After that, a task goes to one
that has the rows. A task that fails by its own error gives them up, so that it gets no more attempts than before.

**Test.** `ChangingExecutorsTest.aSingleCellsOutputMayBeDiscardedAndThenLost`.

**Cost.** On a cluster, a single cell's packed rows are written to disk once, and each executor gets one more message when the query ends. Neither was timed. Estimates do not change.
