# A query's shuffle files stayed on an executor that had been suspected

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** If a query ended just after a fetch from a living executor had failed, its files stayed there until that executor ended.

**Cause.** Spark forgets that executor's block manager until its next heartbeat, and tells only the block managers that it knows to remove a shuffle.

**Fix.** `DriverRuntime.removeShuffle` also tells each executor directly. A forgotten one that has run no task of ours is first sent one.

**Test.** `SuspectedExecutorTest`.

**Cost.** One more message to each executor for each shuffle, in the background.
