# Every write read the snapshots of all tables

**Found by.** An independent tester.

**How it showed.** On a cluster, a one-row append took 0.55 s among 220 tables and 3.6 s among 500.

**Cause.** To learn whether the store still lacked checksums, each write read every snapshot of the latest version, through a cache of 256. An analyst's statement also read all of that analyst's, while it raced for its number.

**Fix.** A build without checksums gave them to no snapshot, so eight are enough to tell. A migration that was killed is finished by the next query of a table that it missed, or by `expire` or `backup`.
The sizes that count towards an analyst's allowance are remembered, and are read before the statement queues.

**Test.** `ManyTablesTest`, where a change read 300 snapshots and an analyst's 449.
