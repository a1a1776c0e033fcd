# `network_bytes` counted a broadcast before compression

**Found by.** The check under faults.

**How it showed.** A join in place reported about four times the bytes that the kernel counted.

**Cause.** Its small inputs, and those that Spark's own joins broadcast, were counted at their size in memory. They travel compressed.

**Fix.** Every broadcast counts at the size of the pieces that the driver serves, once for each executor and once for gathering its rows.

**Test.** `ChangingExecutorsTest.networkBytesCountBroadcastsAsTheyTravel`.

**Cost.** None. An executor that runs no task of the join fetches no copy, and is counted all the same.
