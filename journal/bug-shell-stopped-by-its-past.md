# A shell stopped at a failover for something that it no longer had

**Found by.** An independent tester, with a record of clients' requests.

**How it showed.** A shell had once pinned a version that had since expired, or had made and dropped a view of a table that was gone. When its gateway was killed it said that the session cannot be made again.

**Cause.** The shell replays every step that changed its session, and gave up at the first that was refused.

**Fix.** It passes over a refused step. The check of the final state, which was there before, decides.

**Test.** `FailoverTest.onlyWhatASessionStillHasMustBeMadeAgain`.

**Cost.** None.
