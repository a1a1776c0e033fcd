# A copy with a truncated `.meta` file counted as good until it was read

**Found by.** The developer who fixed [truncated block files](truncated-copy-counts.md). Another reproduced it in a test.

**How it showed.** One copy's `.meta` file lost its last byte and another's was emptied. The DataNodes listed their blocks, and reported neither.

**Cause.** `LostFileDetector` compared only the block file's length.

**Fix.** It also works out how long the `.meta` file must be, and reports a shorter one as damaged. Nothing is deleted until a good copy can replace it.
A file that is long enough for the usual checksums is not opened. For any other the header decides, since a writer may choose larger chunks.
If a writer has chosen chunks below 512 bytes, a small cut is still found only by a read.

**Test.** `DamagedReplicaRemoverTest.truncatedChecksumsAreReportedThoughNobodyReadsThem`.

**Cost.** A fourth look-up on the disk for each copy at each list of blocks. It was not timed.
