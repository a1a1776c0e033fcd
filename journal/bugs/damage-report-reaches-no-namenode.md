# Damage that a reader found while no NameNode answered was forgotten

**Found by.** A developer, by reading. It was [left open](hdfs-bugs-left-open.md) at first.

**How it showed.** The reader got the right bytes from another copy. The damaged one went on counting towards a whole cluster.

**Cause.** `DFSClient` drops a report after its last try.

**Fix.** Executors and gateways read through `DamageReportingHdfs`, which keeps up to 1,000 such reports and sends them again each second.
A report still ends with its process. Nobody then knows of the damage, as with rot that nobody has read, and the next read or scan finds it.

**Test.** `DamagedReplicaRemoverTest.damageThatAReaderFindsWhileNoNameNodeRunsIsRemembered`. It now reads through the product's file system, and waits for the repair, since the report comes up to a second after the NameNode. No test shows that the cluster is not called whole in that second, although its DataNodes need three to count as up. The test's DataNodes keep their ports, as real ones do. An independent tester read it.

**Cost.** None.
