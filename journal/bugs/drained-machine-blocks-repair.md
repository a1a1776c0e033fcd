# A drained machine kept a damaged copy from being replaced

**Found by.** An independent tester.

**How it showed.** With four storage machines, of which one was drained and still ran, a reported copy stayed damaged and the cluster never became whole.

**Cause.** `DamagedReplicaRemover` left the repair to HDFS if any living DataNode lacked a copy. HDFS puts none on a drained one.

**Fix.** Only a DataNode that is in service counts.

**Test.** `DamagedReplicaRemoverTest.aDrainedDataNodeHoldsNoRepairBack`.

**Cost.** None.
