# A cluster was called whole between two tries to copy a block

**Found by.** A tester of the operator's tools.

**How it showed.** A DataNode was killed during loads, and restarted. `cluster status --wait` said whole while up to ten blocks had only two copies, in three tries of four. The third copies followed within 4 s.

**Cause.** We added HDFS's counts of the blocks that wait to be copied and of those being copied. A block whose copying has timed out is in neither for up to a second, and `--wait` stopped at just that moment.

**Fix.** Once copies have been lacking for half of that time-out, a count of zero is believed only after 3 s. Shorter lacks, which any load causes, hold nothing up. HDFS's own count of time-outs is only among its metrics, which it caches.

**Test.** `MissingCopiesTest`.

**Cost.** After a repair of more than 5 s, the cluster is whole 3 s later.
