# A layout could be too large to build again after one loss

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** It was found by reading. Queries that have their estimate fail with `WORKERS_LOST` if their layout cannot be built again.

**Cause.** The design counted the packed shards against all the disks. It left out the rows that wait unpacked while a copy is built, which for
repeated strings are many times larger, and that a lost executor takes its disk along.

**Fix.** A layout is chosen only if its shards and its waiting rows fit the executors that one fault leaves. That is all but two, since a broken link
rules out both its ends. Disks that something else fills afterwards are a second fault.

**Test.** `GuessedSizesTest.noLayoutIsChosenThatOneExecutorCouldNotBuildAgain` shows the choice. No test fills real disks during a rebuilding.

**Cost.** Where disks are scarce, a night does without some copies or runs unreduced sooner, above all on three executors.
