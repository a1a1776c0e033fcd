# An old backup that was restored under a running process gained no checksums

**Found by.** An independent tester.

**How it showed.** After any `expire`, a process gave checksums to none of the four snapshots of an earlier build's backup that was then put in the store's place.

**Cause.** A flag let the migration run once in a process.

**Fix.** It runs at every `expire` and `backup`, and when a query or load reads a snapshot without checksums that its last run did not see. A restore makes the process forget what it has seen.

**Test.** `SavedStoresTest.aBackupThatIsRestoredAfterTheMigrationIsProtectedToo`.

**Cost.** `expire` and `backup` read each snapshot's metadata once more.
