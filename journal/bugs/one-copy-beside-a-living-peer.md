# Rows that cannot be computed again kept one copy beside a living peer

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** If no peer took a copy within ten seconds the query went on, and one loss then failed it.

**Cause.** The task gave up and reported success. It also gave up at once if Spark listed no peer, which is so for a living executor from a failed
fetch until its next heartbeat.

**Fix.** `ReplicatedRdd.copyToPeer` settles for one copy only if no other executor is alive, and asks the scheduler about that. Otherwise it tries for
30 seconds and fails the task, which Spark runs again.

**Test.** `ChangingExecutorsTest.rowsThatCannotBeComputedAgainWaitForABusyPeer`.

**Cost.** A query fails with `WORKERS_LOST` if living peers take no copy in any of a task's attempts. It used to run unprotected.
