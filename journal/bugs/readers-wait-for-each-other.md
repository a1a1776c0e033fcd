# Two readers of a join's RDD lost its rows, or waited for each other

**Found by.** A tester who read the fix for [a join that is read twice](join-read-twice.md).

**How it showed.** `rows.pipe("cat").zip(rows.pipe("cat")).count()` gave 0 for 300,000, with no error. `rows.cartesian(rows.glom().cache())` hung, and so did the
union of two joins' products in both orders.

**Cause.** A pipe reads its input on a thread of its own, and `JoinReaders` let two threads into one read. And a second reader of a partition waited until the
first had come to its end, although the first might be waiting for another join, or for the lock of a cached block.

**Fix.** `JoinReaders` and its reads take locks. A second reader no longer waits: `JoinStageScheduler.commitAhead` fixes the partition's slices at once, and
both readers repeat them. That [could lose rows](slices-left-behind-a-second-reader.md) at first.

**Test.** `RereadJoinTest.byTwoThreadsOfOneTask` and `whileAnotherReaderStandsStill`.

**Cost.** Where a program's readers overlap, the partitions are less even, since the last takes all that is left. A query's own reading is unchanged.
