# One session's cache gave others the rows of a removed result

**Found by.** A tester of the clients.

**How it showed.** An operator cached a result. After it was removed and published again, a new session read the old rows.

**Cause.** All sessions of a gateway share Spark's cache, which knows a scan of files only by its folder.

**Fix.** A scan's identity includes the names, lengths and times of its files. Refreshing the cache on publishing would have missed results
that a client or the other gateway publishes.

**Test.** `aCacheOfAResultIsNotTakenForItsSuccessor`, in `ProceduresTest`.

**Cost.** Planning hashes each listed file's name. The old rows may keep their memory until `CLEAR CACHE`.
