# A loss of power could erase the record of queries that ran

**Found by.** An independent reading of the documents, which gave it as a limit.

**How it showed.** Nothing synced `audit.jsonl`, so its last half minute was only in the kernel's cache, while the results of those queries were synced. We saw the missing sync, and did not cut the power.

**Cause.** The log was a plain stream.

**Fix.** A query or an act starts only once its line, and so every line before it, is synced. So is the file's name. The sync holds no lock, so queries that start together share it.
It runs on another thread, since interrupting a cancelled query would close the channel for everybody. The line for an end is synced with the next start.

**Test.** `AuditLogTest.eachStartIsSyncedEvenByAnInterruptedThread`.

**Cost.** One sync for each query on a cluster. The embedded engine keeps no audit log.
