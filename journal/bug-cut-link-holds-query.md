# One cut link holds a join for as long as the cut lasts

**Found by.** An independent tester who cut one worker of five off from the leading NameNode's machine.

**How it showed.** Queries of 3 to 9 s took up to 213 s. A task failed on that worker after 31 s with `FAILED_READ_FILE`. The other executors declined
its next attempts, so it returned to the same worker. The answers were right.

**Cause.** The worker could not fetch the other machine's map outputs, and could not read the input to make them again. A failed attempt's executor counts as the holder of its fetch group.
When the retry budget is small, `RecoveryAffinity` binds a group to its holder, and `SliceAssigner` declines it everywhere else.

**Fix.** None yet. We tried counting that executor as lost for the round. That passed the test and the scheduler's simulations, but even a passing error then spends the reserve for one loss,
and every further round and plain scan still waits for the same worker. It has not been through the fault runs. The cluster should rather give up an executor that cannot reach the store.

**Test.** `UnreadableInputTest`, which is expected to fail.
