# A block that was closed by a recovery did not survive a loss of power

**Found by.** An independent tester, who read HDFS's sources and then showed it on six machines with disks that lose what was not synced.

**How it showed.** A connection to a DataNode broke between a manifest's bytes and the packet that closes its block. The load was acknowledged, and all machines lost power. Every copy was then half written again, with its old
generation stamp, and the latest version could not be read.

**Cause.** The client has the other DataNodes finish such a block by `recoverClose`. That renames the copy's files for a new stamp and into `finalized`, and syncs nothing, whatever `SYNC_BLOCK` and `synconclose` say.
The NameNode journals the new stamp, and accepts no copy with the old one. `updateReplicaUnderRecovery`, which closes a file whose writer is gone, had the same gap.

**Fix.** The DataNodes' storage is `SyncingDataset`. After either recovery it syncs the copy's two files and the folders above them, before the writer or the NameNode is told.
That serves every writer: data files, manifests, results, nights, backups, users, and a user's own Spark job.

| Option | Verdict |
|---|---|
| The writer notices a new stamp and writes the file again | Each writer needs it, a stream cannot be written twice, and HDFS's client does not tell of the blocks before the last |
| The writer fails the file | One broken connection would fail a load |
| Sync at the DataNode | Chosen. `dfs.datanode.fsdataset.factory` is HDFS's own way to replace the storage |

The DataNodes of another HDFS are not ours to change. There [the writer takes the first option](recovered-close-on-another-hdfs.md).

**Test.** `SyncingDatasetTest` breaks a connection at the close, and has a file closed for its writer. The JVM's flight recorder tells which paths were synced, and both cases fail without the fix.
`faults/run unsaved` closes every block by a recovery, and then cuts the power. It has not been run without the fix. The loss needs the power to fail before any other sync, and on a busy computer the tester's case once passed without the fix.

**Cost.** Five syncs for each recovered copy. An ordinary close is unchanged.
