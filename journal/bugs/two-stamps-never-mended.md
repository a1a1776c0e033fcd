# Two outdated copies with different stamps were not both replaced

**Found by.** The developer who fixed [the half-written copy](half-written-copy-never-replaced.md), by reading.

**How it showed.** In a test with three DataNodes, two copies had different older generation stamps. The block still lacked a copy after 90 s.

**Cause.** A DataNode deletes a copy only under that copy's own stamp, and the NameNode remembers just the first stamp that was reported for a block.

**Fix.** `SyncingDataset` takes an order to delete a copy to cover an older one too. `DamagedReplicaRemover` names the block's stamp, or the reported one if that is newer.

**Test.** `twoOutdatedCopiesWithDifferentStampsAreReplaced`, in `DamagedReplicaRemoverTest`.

**Cost.** During an upgrade, a DataNode of the older build refuses such an order, so its outdated copy may stay until that node is restarted.
