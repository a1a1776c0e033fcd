# A restart just after `accept-loss` could leave the NameNode in safe mode

**Found by.** The developer of [the first fix](accepted-loss-stays-in-safe-mode.md). An independent tester reproduced it twice.

**How it showed.** The restarted leader heard of the blocks that had been given up, and stayed in safe mode until the operator ran `dfsadmin -safemode forceExit`.

**Cause.** HDFS protects any block whose generation stamp is later than its log's. The consent to override that was only in the supervisor's memory.

**Fix.** The first leader after an accepted loss skips 2^32 stamps, and makes an empty folder in `/.accepted-losses` so that no successor does so again (`GivenUpStamps`). Both are journalled.
The blocks that were given up are then ordinary blocks of no file. Later loads have stamps above the skip, so they are still protected if the log ever loses them.

| Other option | Why not |
|---|---|
| A file that keeps the supervisor's consent | A standby that was away, or an old disk, would bring it back long afterwards, and it would then cover later loads |
| Skip stamps at every takeover | No block would ever be protected |

**Test.** `GivenUpStampsTest`, and `LogNameTest.aNameNodeIsToldOfALossOnlyOnceItIsAccepted`. Once, outside the suite, a local cluster was stopped as soon as a NameNode led after the loss. Its log had the folder, and it started and took a load.

**Cost.** A few journalled changes for each loss, of kinds that earlier builds read. A cluster that accepted a loss under an earlier build makes the skip at its first takeover under this one, and at that start HDFS would not protect loads that the log lacks.
By reading, the log can lack the skip again: if a second loss takes it, or if a standby saves an image before any block has been written. The supervisor's consent serves then as before.
