# A shell that had renamed a view stopped at a failover

**Found by.** An independent tester. The developer found the second case by reading.

**How it showed.** After `ALTER VIEW v RENAME TO w` and the loss of its gateway, the shell said that its session cannot be made again.
Also, if a temporary view could not be made again, the replay of its later `DROP VIEW` or `ALTER VIEW` acted on a lasting view of the same name.

**Cause.** `SessionReplayLog` logged the removal of the old name before the rename. It also ran each step without checking that its view was there.

**Fix.** The removal is logged last. A step that alters or drops a temporary view or function runs only if the session has it. The check of the final state still decides whether the shell goes on.

**Test.** `aRenamedViewKeepsItsNewName` and `whatWasDoneToATemporaryViewIsNotDoneToALastingOneOfItsName`, in `FailoverTest`.

**Cost.** At a failover, one more call to the gateway for each such step.
