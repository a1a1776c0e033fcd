# A feed overtook a restore, and a killed restore kept its room

**Found by.** An independent tester.

**How it showed.** An append that came while a restore was copying was saved as version 1 of a table with only its rows. The restore then failed for good, but had already moved its nights in. And after a restore was killed, each repeat ran out of room, since the first one's copy stayed.

**Cause.** A restore marked the store only after it had copied everything. Unlike a load, it did not end the transactions whose leases had lapsed.

**Fix.** Each attempt leaves a mark of its own before it copies, and the store takes no first load while there is one. An attempt that fails takes its mark back. It looks for a rival again before it moves anything, and ends dead transactions before it begins its own.

**Test.** `BackupTest`.

**Cost.** After a restore is killed while it copies, the store refuses loads until the restore is repeated.
