# A join that lost all its workers was called cancelled

**Found by.** An independent tester, in a record of clients' requests.

**How it showed.** A plain query ended with `[CANCELLED] [TOO_FEW_WORKERS] ...`, so a program did not try again.

**Cause.** The gateway gives Spark its coded message as the reason for cancelling. `QueryScopes` wrapped every reason in `CANCELLED`.

**Fix.** A reason that has a code keeps it.

**Test.** `CancellationTest.aReasonKeepsItsCode`.

**Cost.** None.
