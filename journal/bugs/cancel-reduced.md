# A cancelled query that had been reduced kept its cores

**Found by.** The audit of `167f65e`.

**How it showed.** An audit cancelled a night of left joins, and its tasks were still at work 20 s later.

**Cause.** Spark's operators leave it to their scans to notice that a task has been killed, and `SurvivorScanExec` never looked.

**Fix.** The scan gives its rows through Spark's `InterruptibleIterator`, with and without generated code.

**Test.** `BoundedWorkTest.aCancelledTaskStopsReadingItsSurvivors`. Without the fix the task evaluated all 400 rows, and with it
only the first.

**Cost.** One read of a volatile field for each row, as in Spark's own scans. It was not measured.
