# An erasure-coded file is synced after all

The guarantees said that another site's HDFS syncs no erasure-coded file, and a review of the documents took that for an open bug. An attempt to reproduce it showed that the sentence was wrong.

`hflush` and `hsync` do nothing for such a file, so `SyncedOutput` does not wrap it. But it is still created with `SYNC_BLOCK`, and each DataNode then syncs its block as it closes it.
`RecoveredCloseTest.everyFinishedBlockOfAnErasureCodedFileIsSynced` watches three of Hadoop 3.4.2's own DataNodes under the policy `XOR-2-1-1024k`.

| Writer | Blocks synced |
|---|---|
| HDFS's plain client | 0 of 3 |
| The store | 3 of 3 |
| The store, while one DataNode fails to close its block | The other 2. The write succeeds, and the file reads back whole |

In the last case the file has no parity to spare until HDFS rebuilds the third block. Other policies, and files of several block groups, were not tried.
