# A task that failed beside a second reader of a join lost its rows

**Found by.** A tester who read the fix for [readers that waited for each other](readers-wait-for-each-other.md).

**How it showed.** Two jobs of a program read one join's RDD on four executors, and one task failed once. A count gave 3,480 for 4,000, with no error.

**Cause.** The second reader had committed a partition ahead of its owner. That owner still counted as attending its cell, although it would take no more
slices. A failed task gave its slices back to that cell. Its next attempt, on another executor, saw no work that was unattended, and committed the last partition.

Readers could also still wait for each other on a cluster, since an idle task kept its slot for as long as any other was in a slice.

**Fix.** An owner leaves its group when its partition is committed ahead. An idle task waits only for tasks of the same reader.

**Test.** `OverlappingReadersTest` lets two jobs read in random orders, while tasks fail or stop early.

**Cost.** A program's tasks no longer linger to take over after a loss. A query's own reading is unchanged.
