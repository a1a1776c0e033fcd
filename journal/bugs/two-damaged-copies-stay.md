# With three storage machines, a block with two damaged copies is never mended

**Found by.** A tester who read the fix for a damaged copy that was never mended.

**How it showed.** One bit was flipped in two copies of each of eight blocks. Answers stayed right, but the two blocks whose damaged copies were both reported within 3 s stayed at one good copy.

**Cause.** `DamagedReplicaRemover` deletes a damaged copy only while two others count as good, and HDFS has no free DataNode on which to make the second.

**Fix.** Simply deleting one of the two damaged copies can lose data, so the bug stayed open at first. The last copy counts as good only because nobody has reported it. If it has a flipped bit too, and the damaged copy that is kept is truncated, the deleted one held the only intact form of those bytes.

The plugin now plans a removal under the NameNode's lock, gives the lock up, and has `ReplicaVerifier` read the last good copy in full. It then takes the lock again, and deletes one damaged copy if the plan is unchanged. HDFS makes a second good copy there, and the old rule deals with the other damaged one. A last copy that fails its checksums is reported, and all three stay. The verifier talks to the one DataNode, because a file's reader would go on with another copy and call the block sound.

**Test.** `DamagedReplicaRemoverTest`: two damaged copies end as three good ones, and of three damaged copies none is deleted.

**Cost.** The NameNode reads each such block once, one at a time. If the verified copy's disk is lost in the second or two before it is copied, one damaged copy is left where there were two.
