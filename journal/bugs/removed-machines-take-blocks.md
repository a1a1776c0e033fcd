# Removed machines that booted again took all copies of new blocks

**Found by.** An independent tester.

**How it showed.** Three workers were drained, stopped and taken out of the cluster file. After a restart of the NameNodes they booted with their old file, and got all three copies of some new blocks.
The status said to stop them, and an acknowledged table was then unreadable.

**Cause.** The NameNode had only a list of the DataNodes to drain. The supervisor kept removed machines on it in memory, and emptied it at each start.

**Fix.** The list now names the hosts that may store blocks, and is written from the cluster file before the NameNode starts. `StoringHosts` has HDFS decommission every other DataNode.
HDFS's own `dfs.hosts` was not used, since it refuses a DataNode and with it any block that has no other copy. It also matches by resolved address only, so a failed look-up would shut a member out.

The leader is not up while a living DataNode is being drained, so the advice to stop a stranger comes only after its blocks are safe. It also tells a digest of its list.
`cluster status` compares that with its own file, and so no longer says "whole" before the coordinators have the change.

**Test.** `StoringMachinesTest.aNameNodeThatStartsGivesNoBlockToAMachineThatTheFileLacks`, and `ClusterStatusTest.aClusterIsWholeOnlyWhenTheLeaderStoresOnTheMachinesOfThisFile`.

**Cost.** A new machine gets blocks only once its DataNode serves, a few seconds later than before. While a machine that was added to the file does not answer, each look at the NameNode can take 2.5 s more.
