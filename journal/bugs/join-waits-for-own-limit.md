# A large join waited for ever for its own query's EXISTS or LIMIT

**Found by.** The audit of `167f65e`.

**How it showed.** A count of rings `WHERE EXISTS` a small join never ended, and neither did one with a join under `LIMIT` in its input.

**Cause.** A join begins only when its cells fit beside the others', and each was thought to hold a cell for every partition that was not
committed. A task that stops early never commits, and Spark never starts the partitions that a `LIMIT` does not need. So the small
join counted until its query ended, and the query waited for the large one.

**Fix.** A join holds memory for its `partitionsInDemand`. Once a reader has stopped early, those are only its running tasks. A join that
has had no task for five seconds holds nothing either, which covers a reader that takes some partitions whole and leaves the rest. So
a join now waits only for tasks that are running, or for five seconds.

**Test.** `SmallDriverTest`, for a reader that stops early and for one that leaves partitions out.

**Cost.** A join whose tasks all wait more than five seconds for slots lets another begin. Their cells then share the memory, or go to disk.
