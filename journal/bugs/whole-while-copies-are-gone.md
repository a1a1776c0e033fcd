# A cluster was called whole while a retired machine had the only copies

**Found by.** A tester of the operator's tools.

**How it showed.** Three of six machines were taken out of `storage`, and all were restarted in turn, with `cluster status --wait` after each. It said whole every time. At the end five blocks had no copy, and an acknowledged load could not be read.

**Cause.** HDFS counts the copies on a silent DataNode for 30 s more. We noticed a silent one only if fewer were left than the cluster file named.

**Fix.** The cluster is not whole while any DataNode is silent and not yet dead. The status now also names the blocks that lack a copy while a DataNode is missing, which an operator who removes a worker must see.

**Test.** `NameNodeDaemonTest`.

**Cost.** Retiring a machine takes half a minute longer.
