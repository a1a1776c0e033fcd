# After a backup was restored, a load was acknowledged and saved nothing

**Found by.** A tester of the operator's tools.

**How it showed.** A backup of version 5 was put back under running gateways that had seen version 6. The operator repeated that day's load with
its key, and was told "version 6" with exit code 0. Nothing was written. One gateway then failed its queries, and the other answered without the load.

**Cause.** A process remembered manifests, and the newest number, for good, since the store itself never changes them.

**Fix.** `VersionHistory` remembers when the newest manifest was written, and checks that before it trusts what it remembers. If the file has gone or is
another, it forgets everything. A pin from before that is not shared with later readers. docs/operating/store.md now says how to restore.

**Test.** `BackupTest.aLoadThatTheRestoreUndidIsSavedAgain` and `aNumberThatAnotherProcessUsedAgainIsReadAnew`.

**Cost.** One more call to the NameNode whenever a version is looked up. If somebody deletes only the newest manifest, a running gateway now goes back to the
version before it, as a restarted one always did.
