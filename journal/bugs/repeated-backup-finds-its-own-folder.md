# A backup that had succeeded was reported as bad input

**Found by.** An independent tester, who also gave the leads on `restore` and on downloads.

**How it showed.** The gateway was killed as a backup to a URL was renamed into place. The command repeated it at the next gateway, and exited with 2 and `OUTPUT_EXISTS`.

**Cause.** The backup could not tell its own folder from another's. Also, `backup` and `restore` reported the last attempt's failure, although an earlier attempt might have published.
A download sent its `unpin` to one gateway only.

**Fix.** The command sends a key, which the backup keeps in its file `request`. An attempt that fails looks for a folder with its key, syncs it, and reports what it holds.
Both commands share the rule of loads, now in `RepeatableWrite`: doubt that remains is `OUTCOME_UNKNOWN`. The `unpin` is repeated at the next gateway.

**Test.** `BackupTest.aRepeatedBackupFindsItsOwnFolderAndNoOther`. In `RemoteCommandsTest`, `aBackupWhoseReplyIsLostFindsItsOwnFolder` and the two that follow it.

**Cost.** A gateway of an earlier build refuses the key, so upgrade gateways before clients. A download that reaches no gateway at its end still holds its versions for a day, as a killed one does.
