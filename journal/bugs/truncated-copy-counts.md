# A truncated block file was never replaced, and the cluster was called whole

**Found by.** An independent tester, who cut block files short on one of three machines.

**How it showed.** Readers failed on the copy with "Premature EOF" and got the right bytes elsewhere. The copy stayed, and `cluster status` said whole.

**Cause.** A read that breaks off is no checksum error, so nobody reports it. `LostFileDetector` checked only that a copy's files exist.

**Fix.** It also compares each finished copy's block file with the length that the DataNode remembers, and checks again under the lock that keeps an append or a recovery from beginning.
A short copy is reported as damaged, and the DataNode neither forgets nor deletes it. The NameNode replaces it like any damaged copy, and keeps it if no other is intact.
A truncated `.meta` file needed [a fix of its own](truncated-checksums-count.md).

**Test.** `DamagedReplicaRemoverTest.aTruncatedCopyIsReplacedButTheLastRemainsAreKept`.

**Cost.** A third look-up on the disk for each copy at each list of blocks. It was not timed.
