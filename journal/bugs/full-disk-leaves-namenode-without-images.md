# A disk that had been full left a NameNode without images

**Found by.** An independent tester.

**How it showed.** The standby's disk was full at a checkpoint, and was freed. The cluster called itself whole. When the leader's machine was then replaced, the new NameNode could never get an image, and advised `cluster format`.

**Cause.** After one failed write, HDFS gives up a NameNode's folder until it restarts. The supervisor did not look at that.

**Fix.** The supervisor reads `NameDirStatuses`. Such a NameNode is `mending` while its disk is full, since it could not start again, and is restarted once there is room (`NameFolderState`).
A NameNode that fails to copy the leader's image now says so.

A damaged image [is mended too](damaged-image-unnoticed.md).

**Test.** `cluster_storage_test.py` and `NameFolderStateTest`.

**Cost.** A failover, if it was the leader. The supervisor makes one more request at each look.
