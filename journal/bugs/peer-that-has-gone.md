# Stored rows waited for a peer that had gone

**Found by.** The project's own tests.

**How it showed.** `ReplicatedRddTest` failed once with `WORKERS_LOST`. For two minutes the only executor left believed that it had a peer.

**Cause.** Spark can go on listing the block manager of an executor that has gone, and [we insisted on a copy](one-copy-beside-a-living-peer.md) while any was listed. The logs were not kept, so this is inferred: no other executor ran a task in that time.

**Fix.** A peer counts only if the driver says that its executor is alive.

**Test.** `ReplicatedRddTest` now has Spark list such a peer.

**Cost.** A copy that fails asks the driver once more.
