# A shell stopped at a failover for something that it no longer had

**Found by.** An independent tester, with a record of clients' requests.

**How it showed.** A shell had once pinned a version that had since expired, or had made and dropped a view of a table that was gone. When its gateway was killed it said that the session cannot be made again.

**Cause.** The shell replays every step that changed its session, and gave up at the first that was refused.

**Fix.** It passes over a refused step. The check of the final state, which was there before, decides.

That let a later `DROP VIEW` reach a stored view of the same name, which a second tester saw on a cluster. So a step that alters or drops a temporary view now runs only if the session has that view.

**Test.** `FailoverTest.onlyWhatASessionStillHasMustBeMadeAgain` and `whatWasDoneToATemporaryViewIsNotDoneToALastingOneOfItsName`.

**Cost.** None.
