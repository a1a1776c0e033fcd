# After a restore, an old pin made `expire` fail

**Found by.** A tester who read the fix for loads after a restore.

**How it showed.** In a test, `expire` failed while a pin still named a version that the backup did not have.

**Cause.** Expiry read the manifest of every pinned version.

**Fix.** It passes over a pin beyond the latest version.

**Test.** `BackupTest.aPinOnAVersionThatTheRestoreUndidStopsNoExpiry`.

**Cost.** Expiry looks up the latest version for each pin.
