# One cut link holds a join for as long as the cut lasts

**Found by.** An independent tester who cut one worker of five off from the leading NameNode's machine.

**How it showed.** Queries of 3 to 9 s took up to 213 s. A task failed on that worker after 31 s with `FAILED_READ_FILE`. The other executors declined
its next attempts, so it returned to the same worker. The answers were right.

**Cause.** The worker could not fetch the other machine's map outputs, and could not read the input to make them again. A failed attempt's executor counts as the holder of its fetch group.
When the retry budget is small, `RecoveryAffinity` binds a group to its holder, and `SliceAssigner` declines it everywhere else.

**Fix.** When a task fails with an `IOException`, `UnreachableStorePlugin` asks the store for the status of its folder: from the driver, from that executor, and from the driver again.
If only the executor gets no answer, it joins the `WithdrawnExecutors`, as one with a damaging disk does. It counts as lost for every query, and is replaced once the store answers it.

We first tried counting the executor as lost for the round alone. But then even a passing error spent the reserve for one loss, and every further round and plain scan still waited for the same worker.
Counting an executor's failures would not do either, since a damaged file would then cost executors.

**Cost.** The first query still waits for the task's failure and for the check, which takes up to 15 s. On four machines with that link cut for 110 s, it took 49 s, and the next 14 took 4 to 7 s, as without the cut.
Any other `IOException` costs two requests to the NameNode. At most a quarter of the executors, or one, are withdrawn at a time. A worker that reaches the NameNode but no copy of a block [is not noticed](hdfs-bugs-left-open.md#worker-without-datanodes-gets-work).

**Test.** `UnreadableInputTest`. It now names a store that the cut-off executor cannot reach, and its four runs share one cluster. It also checks that neither a damaged file nor an outage costs an executor.
