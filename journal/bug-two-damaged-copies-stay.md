# With three storage machines, a block with two damaged copies is never mended

**Found by.** A tester who read the fix for a damaged copy that was never mended.

**How it showed.** One bit was flipped in two copies of each of eight blocks. Answers stayed right, but the two blocks whose damaged copies were both reported within 3 s stayed at one good copy.

**Cause.** `DamagedReplicaRemover` deletes a damaged copy only while two others count as good, and HDFS has no free DataNode on which to make the second.

**Fix.** None: this is the known issue `two-damaged-copies-stay`. Deleting one of the two damaged copies was considered, but not tried, because it can lose data. The last copy counts as good only because nobody has reported it. If it has a flipped bit too, and the damaged copy that is kept is truncated, the deleted one held the only intact form of those bytes. A safe fix must first read the last good copy in full, which the plugin cannot do under the NameNode's lock.

**Test.** `DamagedReplicaRemoverTest`, marked as expected to fail.

**Cost.** The test takes about 12 s.
