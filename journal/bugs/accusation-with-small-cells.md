# A machine that was cut off used up the retry budget with other executors' outputs

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** In the simulation, rounds with small cells on five executors or fewer failed with `SLACK_EXHAUSTED`. Two long chains of joins once
failed so in an early block. Their logs are gone, so we cannot tell whether they met this, or the loss of two different machines, which the budget
does not cover.

**Cause.** An executor that cannot reach a healthy one has that one's output discarded. Making it again fetched its cells again, unless they were few
and large. The rule also assumed a single accusation. But each task of the executor may accuse another, and a join that reads an earlier block reports
every map output that it cannot reach, on a cluster of any size.

**Fix.** On a cluster, executors keep every cell on disk until the query ends, so a living executor's output costs no row however often it is made. A
kept cell holds no open file. We tried a reserve in the estimate for use where disks are short, and 129 of 3,000 simulated rounds still failed.

**Test.** `OneLostMachineTest`, and two tests in `JoinStageSchedulerTest`. The older of those left out the rounds with small cells, and now runs them
all.

**Cost.** Every fetched row is written to the executor's disk once, and that room is reserved beforehand. A join with more than 16 cells therefore
needs more scratch space than it did, and is refused with `DISK_FULL` without it. Estimates do not change.
