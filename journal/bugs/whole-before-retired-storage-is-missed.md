# A cluster was called whole just after a machine had left `storage`

**Found by.** A tester of the operator's tools.

**How it showed.** `storage` was cut from five machines to three, and the nodes were restarted in turn. After the fourth and the fifth, `cluster status --wait` said whole within 5 s. By then 15 of 60 blocks had one copy.

**Cause.** The machine was up again, without a DataNode, before the NameNode had noticed any silence. The NameNode heard no fewer DataNodes than the file named, and the status doubted it only if a named one was down. The same held for a worker that left the file before it was stopped. There was a second gap at the other end: HDFS stops calling a dead DataNode stale up to a second before it counts the blocks that now lack a copy.

**Fix.** A NameNode that is up says how many DataNodes it counts on. The cluster is not whole while the leader's number exceeds the number that the supervisors run. That depends on no clock, and a DataNode that runs on until its machine's restart is counted on both sides. A dead DataNode's copies stay in doubt for 3 s more.

**Test.** `ClusterStatusTest`, `NameNodeDaemonTest` and `MissingCopiesTest`.

**Cost.** Retiring a machine's storage now always takes as long as HDFS needs to give it up and copy its blocks. A cluster is not whole while a machine that the status's file does not name runs a DataNode, since the status cannot ask that machine. The status shows the number beside the leading NameNode. A supervisor of an earlier build tells no number, and is believed as before.
