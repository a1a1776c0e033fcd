# With three storage machines, a half-written copy was never replaced

**Found by.** A tester who read the fix for a damaged copy that was never mended.

**How it showed.** A DataNode was killed during a load, which succeeded. The whole cluster was then stopped and started. Nothing was lost, but two blocks stayed at two copies, and the cluster never became whole.

**Cause.** The half-written copy has an older generation stamp than its block. `DamagedReplicaRemover` asked for its deletion under the block's stamp, which the DataNode refused. The NameNode had by then forgotten the copy, and the DataNode refused every new one because it still had the old.

**Fix.** If HDFS holds a copy to be damaged because of its stamp, the plugin names the stamp that was reported, as HDFS itself does. The conditions for a deletion are the same as before, and a good copy cannot be deleted under an older stamp.

**Test.** `DamagedReplicaRemoverTest`.

**Cost.** The test takes about 12 s. HDFS remembers only the first stamp that was reported for a block. If two copies of one block are damaged at once and have different stamps, the DataNode can therefore still refuse the deletion. That case was not tested.
