# A deposed NameNode in safe mode told a stale latest version

**Found by.** A tester of the core, by reading. Another then showed it on a cluster, with a nearly full disk and one cut link.

**How it showed.** A NameNode went into safe mode, as it does when its disk is full, and the other took over without reaching it. Version 2 was then published. A client that still talked to the first NameNode was told that the latest version was 1.

**Cause.** A reader proves that its NameNode still leads by making it journal a small change. `HdfsDisk.catchUp` took a refusal for safe mode to mean that nobody could change the store, which is true only if there is no other NameNode.

**Fix.** Where the store's URL names a service of several NameNodes, the reader waits up to 20 s for a failover, and then fails with `STORAGE_UNAVAILABLE`. A lone NameNode in safe mode is read as before.
Our first fix failed at once, and a tester who read it showed that one full disk then failed queries in the second or two before the failover.

The gateways read the list of users with no such proof. We left that, after reading only: a query of any table takes or renews a lease at least once a minute, and a deposed NameNode that is not in safe mode exits at its first change.
Other reads do not catch up either. In one try of three, a good load was then refused with `CORRUPT_FILE`, and nothing was published. That is the known issue `deposed-namenode-hides-a-file`.

**Test.** `HdfsDiskTest`.

**Cost.** While the leading NameNode of a cluster is in safe mode, a query of the latest version waits, and fails if that lasts, where it used to be answered. A query that has its version goes on.

**Since then.** This [was not enough](deposed-namenode-answers-reads.md). The cluster's own NameNodes now give no stale answer at all, and the wait applies only to another HDFS.
