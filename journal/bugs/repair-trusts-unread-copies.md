# A damaged copy was deleted on the strength of two unread ones

**Found by.** The developer who wrote [the repair](damaged-copy-never-mended.md).

**How it showed.** In a test with three DataNodes, the reported copy had a wrong first byte, and the other two a wrong last byte. The repair deleted the only copy that had the last byte.

**Cause.** `DamagedReplicaRemover` read a good copy first only if it was the last one.

**Fix.** It always reads the good copies until it finds an intact one. Those that fail are reported, and if all fail, nothing is deleted.

**Test.** `noCopyIsDeletedIfBothUnreportedOnesAreDamagedToo`, in `DamagedReplicaRemoverTest`.

**Cost.** The NameNode reads one block for each repair.
