# A new master could kill the executor of a healthy worker

**Found by.** The developers of the work that was set aside.

**How it showed.** In a fault run of the work that was [set aside](../decisions/set-aside.md), a coordinator was cut off, the master restarted, and a query failed with
`SLACK_EXHAUSTED`, having lost a second executor. This tree had the same master.

**Cause.** The worker's own attempt to register reached the new master just before its list of executors did. Spark then asked for its state, and killed the
executor that it did not know yet.

**Fix.** `SteadyMaster` ignores such an attempt from a worker that it is still recovering.

**Test.** `SteadyMasterTest`, which plants that state and sends the two messages in the bad order.

**Cost.** A worker that never hears from the new master registers only after the recovery has timed out.
