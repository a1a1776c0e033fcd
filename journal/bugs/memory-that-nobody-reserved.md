# Three things grew with the data outside any budget

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** They were found by reading, and none was seen to kill an executor.

**Cause.** An index was reckoned as if each key had two rows, so one of unique keys took 44 bytes a row where 38 were reserved, its masks included.
`DuplicateRowCounter` kept every distinct row of a split that has a heavy key or none, on the heap. A fetch asked for as many pieces as fill its
buffer on average and queued all that came, although sorted data may put a whole segment in one cell.

**Fix.** An index is reckoned for unique keys. The counter's table moves to a mapped scratch file beyond 6 MiB. `ArrivalQueue` holds one buffer of
pieces, and makes the network's thread wait for room.

**Test.** `TrieIndexTest.anIndexOfUniqueKeysTakesNoMoreThanIsReservedForIt`, `DuplicateRowCounterTest` and `ArrivalQueueTest`. The last tests the
queue alone, and no test overfills a real fetch.

**Cost.** A row counts 16 bytes more for each index, so a cell goes out of core sooner. A fetch that is slow to store its pieces holds up others on
the same network thread.

A cell that is too large for memory may now be cut into more pieces, whose blocks take more disk. The join in `FullDiskTest` that spills with 1 MB for its cell needed 64 MB where it had needed 56,
and was rightly refused before the test could fill its disk of 64 MiB. Its cell now has 2 MB, with the same rows, fault and assertion.
