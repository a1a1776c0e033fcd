# An accepted loss brings back files without their data

**Found by.** An independent tester, on a secure cluster with one old disk and one coordinator given up.

**How it showed.** `cluster status --wait` failed for good with "1 blocks lack a copy". Where the lost part of the log had replaced one user's token, everybody but `admin` was locked out.

**Cause.** The old log names the replaced file, whose block has been deleted everywhere. `UserRegistry.refresh` fails as a whole on one file that it cannot read. `StoredNights` has the same shape.

**Open.** No fix was built. Skipping such a file would make its user look revoked whenever DataNodes are briefly away, which ends their nights. The user would need a third state, neither known nor unknown.
Removing the file made the cluster whole in 3 s.

**Test.** `UserRegistryTest.aDamagedFileLocksOutOnlyItsUser` is expected to fail. No test shows the cluster that is not whole.
