# A file that a dead writer left open blocked a drain

**Found by.** An independent tester.

**How it showed.** After a loss of power in a backup, `cluster status --wait` gave up on a drain. Deleting the backup's open file ended the drain in a second.

**Cause.** HDFS does not copy an open file's last block. It closes the file after 20 minutes of its writer's silence, and every new leader counts them anew.

**Fix.** The NameNodes close it after a minute, or six times `patience.seconds` if that is longer. This covers every writer, and also lets missing copies of such blocks be made.
Recovering every file that blocks a drain was rejected, since that would break living writers too.

**Test.** `DrainedDataNodesTest.aFileThatADeadWriterLeftOpenDoesNotHoldUpADrain`.

**Cost.** A writer that is frozen or cut off from the leader for over a minute loses its open files, and that write fails.
