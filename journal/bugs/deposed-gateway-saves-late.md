# A deposed gateway saved a change after its successor had shown that it was not saved

**Found by.** An independent tester, with partitions of the network.

**How it showed.** The active gateway's machine was cut off under ten connections that inserted rows. Each client found its row missing at the new gateway, and sent it again.
The link was then mended, for the store 15 s sooner than for ZooKeeper. The old gateway published the first copies, and up to five rows in ten were doubled.
A late `TRUNCATE`, rollback or overwrite would have landed on later appends in the same way.

**Cause.** A takeover fenced nights, but not versions. A transaction kept its right to publish until its lease of 300 s had lapsed.

**Fix.** A gateway that becomes active leaves its epoch in the store, deletes the drafts that hold a manifest of a lower epoch, and only then serves (`Takeover`, `WriterFence`).
A transaction looks for a higher epoch when it begins, and again between writing its manifest and renaming it. [The decision](../decisions/writes-in-doubt.md) has the alternatives.

A `df.write` makes the same check just before its commit. That is a check and not a fence, since its folder may be anywhere. A write that has passed it has its markers in place, so readers
fail until it commits or the next write undoes it. A write to a new folder has no markers, and [a fence of its own](deposed-gateway-makes-a-folder.md).

**Test.** `DeposedWriterTest` puts a takeover before each of a change's calls to the disk. `InterruptedWritesTest.aDeposedGatewaysWriteChangesNothing`, `ElectionTest`, and `faults/run doubts` on a cluster.

**Cost.** Two listings of a small folder for each version, and one for each `df.write`. A new active gateway that cannot reach the store holds its calls for a minute, and then refuses them.
The store has a new folder, `epochs`. A gateway of an earlier build is not fenced, so the protection begins once both have been upgraded.
