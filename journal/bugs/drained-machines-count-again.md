# Removing drained workers left blocks with one copy

**Found by.** An independent tester who followed the manual.

**How it showed.** Workers were drained, stopped, and at once taken out of the cluster file. 27 of 154 blocks then fell to one copy. We repeated it with two machines of five: within 2 s, 12 of 41 blocks had one copy and 22 had two, until 30 s had passed. With three such machines a block could lose all.

**Cause.** The supervisor emptied the NameNode's list of excluded DataNodes. The NameNode did not yet count the stopped ones as dead, so it put them back into service, and deleted the surplus from the machines that stayed.

**Fix.** `DrainedDataNodes` keeps a machine excluded until the cluster file has a DataNode at its address, and that machine's supervisor says that it serves. This also covers a machine that leaves the file before it is stopped, and a stopped one that leaves only `draining`.

**Test.** `DrainedDataNodesTest`.

**Cost.** While a stopped machine has left `draining` but not `machines`, each look at the NameNode also asks that machine, which can take 2.5 s. A NameNode that restarts forgets the machines that have left the file. That matters only if they still run, which `cluster status` reports.
