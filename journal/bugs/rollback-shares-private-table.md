# A rollback shared a table that its owner had made private

**Found by.** An independent tester.

**How it showed.** An analyst shared a table and later stopped. An operator's `rollback --table` to a version in which it was shared opened it to everybody again, with the rows that were added afterwards.

**Cause.** Sharing is part of a snapshot, and a rollback published the old snapshot as it was.

**Fix.** If the old snapshot's sharing is not the present one, the rollback writes a new snapshot of the same files. A table that has been dropped since comes back private, even in place of a shared namesake.

**Test.** `SharedVersionsTest`.

**Cost.** The rollback of a shared table reads the manifests since the version that it goes back to.
