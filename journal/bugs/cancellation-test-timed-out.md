# `CancellationTest.whenAnotherStageOfTheQueryFails` timed out now and then

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** It timed out in 2 of 25 runs, and in every run when Spark's handling of a failed task was delayed by 200 ms.

**Cause.** The test was wrong. Its endless survey had a task for every slot. Spark offers a failed task's slot before it queues the retry, so the survey could
take each slot that the failing sibling gave up. The sibling then never failed four times, and so the query had not failed at all.

**Fix.** The survey has two tasks fewer than there are slots. The limit, the timing and the assertions are as they were.

**Test.** The test itself.

**Cost.** None.
