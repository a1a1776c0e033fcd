# With three storage machines, a damaged copy was never mended

**Found by.** A tester of the operator's tools.

**How it showed.** One bit was flipped in one copy of a block. Answers stayed right, but the block lacked a copy for good. After a restart of the leading NameNode the cluster was called whole, with the copy still damaged. Four machines mended it in 5 s.

**Cause.** HDFS deletes a damaged copy only once the block has three good ones, and never copies a block to a DataNode that has a damaged copy of it. With three DataNodes there is no other.

**Fix.** `DamagedReplicaRemover`, a plugin of the NameNode, deletes the damaged copy first, and HDFS then makes a new one there. It does so under the leader's lock, and only if the block is complete, two copies count as good, none of its DataNodes is silent, and no DataNode is free to take a copy.

**Test.** `FullRestarts` in `cluster_test.py`.

**Cost.** The plugin uses three members of HDFS's `BlockManager` that are not public. The two copies that count as good are not read first, so if both have unnoticed damage at the same place, the deleted copy can no longer make up for it. If the new copy arrives before the old one has gone, the repair waits for a time-out of 10 to 20 s. A NameNode that restarts within seconds of the report still forgets the damage, until the copy is next read or scanned.
