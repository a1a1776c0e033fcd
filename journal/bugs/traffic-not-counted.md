# `network_bytes` left out copies, filters and repeated fetches

**Found by.** The audit of 167f65e, and the check under faults.

**How it showed.** The kernel counted up to 12 times the bytes that a query reported.

**Cause.** Nothing counted the second copies of stored rows, or the key filters of a grid. Spark's shuffles were counted once, although a task that fails on its data fetches its input on each attempt.

**Fix.** Copies are counted at their stored size, and key filters once for each executor. A listener adds the remote bytes that each failed or killed task had read.

**Test.** `ChangingExecutorsTest.networkBytesCountTheCopiesOfStoredRows` and `networkBytesCountWhatFailedTasksHadFetched`.

**Cost.** None. Broadcasts were [mended later](broadcast-bytes-uncompressed.md).

**The tasks' code** was left out too, as `network-bytes-too-low`. It is a broadcast, which executors fetch from each other, and is most of what a tiny grid sends. `TaskCode` sees each launch on its way to Spark's scheduler,
since no listener hears of that broadcast, and the ledger counts it once for each executor of a stage but the first. `test_network_bytes` holds the figure against the kernel's. The commands that executors relay down their tree are still left out.
