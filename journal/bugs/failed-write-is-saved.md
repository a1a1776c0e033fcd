# An append that failed in an outage was saved

**Found by.** An independent tester, with an outage of S3 at each request of a `df.write` in turn.

**How it showed.** The append failed with the store's own error, which means that nothing has changed. Its repeat then gave each row twice.

**Cause.** The outage began after the copy that commits, and before that rename had ended. The writer could not look whether it had committed, and passed the bare error on.

**Fix.** Such a write ends with `OUTCOME_UNKNOWN`. So does a new folder whose rename fails and cannot be looked at. A writer whose log another write has settled meanwhile looks for its own files.

**Test.** `InterruptedWritesTest.afterACrashAReaderGetsAWholeResultOrNoneAndTheNextWriteRepairsIt` now requires that a write whose rows remain has said so. The other two cases were found by reading, and have no test.
