# A cancelled task left a spill on the disk for good

**Found by.** The project's own tests: `StoppedClientTest` failed in a full run, and had passed before.

**How it showed.** After a night's client was killed, five `temp_shuffle` files stayed on three workers for as long as their executors lived.

**Cause.** [The fix for damaged scratch files](damaged-scratch-files.md) made every shuffle of Spark's use the writer that sorts. That writer
remembers a spill only once it is whole. If the interrupt that cancels a task, or a full disk, breaks the writing off, nobody knows the file.

**Fix.** When a task fails, `AbandonedSpillsPlugin` notes the executor's spills and its running tasks. It deletes those of the spills that are still there
when those tasks have ended.

**Test.** `DamagedScratchTest.aSpillThatAnInterruptBreaksOffIsDeletedAndItsNeighbourIsNot`. `StoppedClientTest` is unchanged.

**Cost.** Each task that fails or is cancelled lists its executor's scratch folders once. That was not timed.

**Again, in lanes.** Lanes began to [write shuffles](../decisions/shuffles-in-lanes.md), and the plugin heard only of tasks. So a cancelled lane's spill stayed, and any task that failed or was cancelled
deleted the spills of the lanes beside it. Those failed, and were left to Spark. It was found by reading which plugins a lane calls. The plugin now counts lanes,
and `aLanesSpillOutlastsAFailedTaskButNotItsOwnLane` shows both.
