# An accepted loss brings back files without their data

**Found by.** An independent tester, on a secure cluster with one old disk and one coordinator given up.

**How it showed.** `cluster status --wait` failed for good with "1 blocks lack a copy". Where the lost part of the log had replaced one user's token, everybody but `admin` was locked out.

**Cause.** The old log names the replaced file, whose block has been deleted everywhere. `UserRegistry.refresh` fails as a whole on one file that it cannot read. `StoredNights` has the same shape.

**Fix.** Skipping such a file would make its user look revoked whenever DataNodes are briefly away, which ends their nights. So a user has a third state, unreadable: they start nothing, what they have begun goes on,
and `add_user` and `revoke_user` work on them. A limit's file that cannot be read has the same effect, or its user would get back an earlier, looser limit.

HDFS takes seconds to give up on a block, and the copy of the users is trusted for a minute. Trying every bad file at each refresh could so have locked everybody out again. `FolderTexts` tries them in turn, and stops at the first that fails.
`StoredNights` leaves out a file that it cannot read when it looks for nights to take over, and a submission reads only the files of its own folder.

**What remains.** The cluster is not whole until the file is replaced or removed, which is right, since a block is missing. Removing it made the cluster whole in 3 s. A gateway's first reading waits for every bad file once.

**Test.** `UserRegistryTest`, with local files. No test shows this on HDFS, or the change to `StoredNights`.
