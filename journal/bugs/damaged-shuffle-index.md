# A damaged index of a shuffle lost rows, and a short spill stopped a query for good

**Found by.** A tester who read [the fix for damaged scratch files](damaged-scratch-files.md).

**How it showed.** One bit was flipped in the index of one of Spark's shuffles, chosen so that an offset moved to the end of another partition. A gateway counted
29,945 rows of 30,000, three times of three. In a test, a task whose spill had been cut short never ended.

**Cause.** An index has no checksum, and a block of the wrong partitions is still made of whole streams. The writer that the earlier fix chose merges its spills by copying
until it has as many bytes as it wrote.

**Fix.** `CheckedShuffles` remembers a checksum of each index that it has written, and serves no block by another. Spark then makes that output again. Executors
no longer read each other's files directly. The writer merges its spills through the codec, which notices a short one.

**Test.** `DamagedScratchTest.anIndexThatEndsABlockAPartitionEarly` and `aSpillOfAShufflesWriter`.

**Cost.** Each fetch reads the whole index, 8 bytes for each partition. A map task that has spilled compresses its output a second time. Neither was timed.
