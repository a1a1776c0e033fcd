# A machine that returns with an empty or an old disk

**The problem.** HDFS's journals and ZooKeeper assume that a member never forgets what it acknowledged. Suppose journals A
and B hold a load, C missed it, and B is then restored from an earlier copy. B and C are a majority. If they answer a NameNode
before A does, the load is cut off the log, and nobody reports an error. An empty disk is the opposite trouble: HDFS 3.4.2 leaves
an unformatted journal out for good, and a NameNode with no image exits. We write no consensus of our own, so the only lever is
*when a daemon is allowed to start*.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Detect an old disk with a boot counter that peers remember | A copy taken and restored within one boot has the right counter. After a power loss the peers' memory is on disks that may be old too |
| Copy the best peer's folder before starting | It copies an open segment and promised epochs from under a live writer: a replication protocol of our own |
| Always wait for all three | A machine that dies in a power loss would stop the cluster for good |
| **Treat every start as if the disk were old** | Chosen. There is one path, so every restart tests it |

## What we do

**With a leader**, a journal starts only after the NameNode has finished a segment *without* it. Finishing needs a majority, so the
other two then hold everything that the returning one could have forgotten, and have promised the current epoch. From then on its
vote concerns only new segments. An empty one is given the cluster's `VERSION` file, and HDFS's own syncer fills in the past.
ZooKeeper throws its data away and takes the leader's. A NameNode takes the leader's image.

**Without a leader**, the supervisors compare disks by epoch, segment and bytes written, and only the two most advanced start
(`QuorumColdStart`). They hold the end of the log, and [copy any earlier segment](../bugs/one-old-disk-stops-the-cluster.md) that only the third has. It then joins as above. If one coordinator does not answer, the other two
wait 20 s and go on. That is the one gap that we know of: an old disk, a lagging one and an absent one, all at once. We took it
over a cluster that cannot start after a power loss has killed one machine.

`cluster_test.py` plays the A, B, C story on real processes. A wiped coordinator is whole again 10 to 12 s after its start, on a
local cluster of four.

## What failed

We believed that `dfs.datanode.synconclose` was all that a power loss needed, and `kill -9` of every process agreed. The first real
power loss, on 16 VMs a tenth of a second after a load was acknowledged, left a cluster that **never came back**:

- The first NameNode's image, written by the format six minutes before, was **0 bytes**. HDFS syncs an image that it downloads,
  but not one that it saves, and it will not fall back on an older one.
- One ZooKeeper's snapshots were 0 bytes too. It exited at every start with "No snapshot found, but there are log entries". Its
  log still ranked it among the best two, so the healthy third waited for it for ever. Our own rule made that deadlock.

No acknowledged byte was missing: the journals and blocks were whole. But had the power gone before the second NameNode copied the
image, there would have been no image at all.

Now the supervisor syncs images itself, and sets a torn one aside. ZooKeeper holds nothing irreplaceable, so one that exits before
answering loses its data, and counts as the least advanced. The same damaged disks then came up with no hand work, and the load was
there. Four more power losses followed, each within a second of an acknowledgement: on the leading NameNode's machine, on a worker,
and twice on all 16. All six versions read exactly, and the cluster was whole about 18 s after the last restart.

## Formatting

A `--format` flag on `node` would sooner or later be left in a unit file. So formatting is a separate command, which the nodes
keep only in memory, and which they refuse if any journal or NameNode has a file system.

## An executor that could never serve a shuffle

`faults/run ledger` once failed a query with `WORKERS_LOST` after a single kill. The executor that replaced the dead one answered every fetch with a `NullPointerException`,
until Spark gave the stage up. It has the same port as its predecessor, and listens there before Spark has made its shuffle manager. Its block manager looks that up
lazily and only once, so one early request for a block leaves it with a null for good. We read this from the log and from Spark's bytecode, and could not make the race happen at will.
An executor now sets the field before its first task. `BlockServerTest` plants the null, and shows both the failure and the cure.
