# A deposed NameNode had every copy of an acknowledged load deleted

**Found by.** An independent tester, who read HDFS's sources and then showed it on six machines.

**How it showed.** The leading NameNode's machine was paused, and its successor acknowledged a load. The other machines lost power. The paused one resumed, and the storage machines
returned before the other coordinators. All three copies of six blocks were deleted, and one of them was the latest manifest. No disk was lost or old.

**Cause.** `ConfirmingNameNode` had the journals confirm only the calls of clients. A DataNode keeps in its memory which NameNode made the latest claim to lead, so after a restart it obeys the first claim.
It listed its blocks, the deposed NameNode knew no file for the newer ones, and its reply to the next heartbeat ordered their deletion.

**Fix.** `ConfirmingRpcServer` makes each reply to a DataNode first, and has the journals confirm the lead afterwards. A reply with a command also waits until every earlier change is journalled.
A deposed NameNode that hears a DataNode and the journals now exits within a heartbeat. This was the second loss from a deposed NameNode, so we went through all that one can do, in Hadoop 3.4.2.

| It could | What stops it |
|---|---|
| Answer a client's read, or a write that changes nothing, by RPC or WebHDFS | `checkOperation` confirms the lead |
| Change the file tree, hand out a block or a generation stamp, recover a lease, or accept a block's recovery | The journals refuse its epoch before the reply, and it exits |
| Claim to lead in a DataNode's handshake | Confirmed now |
| Claim to lead in the reply to a heartbeat | Confirmed now |
| Command a deletion, a copy, a block's recovery or new keys, for HDFS or for `DamagedReplicaRemover` | These all travel in the reply to a heartbeat |
| Have a DataNode drop its files from before an upgrade, in the reply to a block report | Confirmed now |
| Register a DataNode, ask it to register again, or take its reports | Nothing. That changes only its own memory, and a standby does the same |
| Finish a segment of the log for a returning journal, purge the log, or save an image | Each writes to the journals first, or carries its epoch |
| Leave changes in its local log that the journals lack | The journals are flushed first, and their refusal ends the process |
| Give its image to a returning NameNode | An image has only journalled changes, and its reader goes on to the journals' end |
| Become a standby and lead again with its old queues | Stepping down writes to the journals, so it exits |
| Say on its status page that it leads | Nothing, until its next heartbeat or call. A supervisor acts on that only by asking for a segment or an image |

A confirmed reply may still arrive late. Its commands were right when they were made, and stay so. A file's deletion is journalled, and no block's number or stamp that was handed out is used again.
A deletion of a damaged or surplus copy takes one copy only, and a DataNode that has heard the successor ignores it.

| Option | Verdict |
|---|---|
| `dfs.namenode.startup.delay.block.deletion.sec` | It counts from the NameNode's start, and this one had run for long |
| A DataNode that keeps the latest claim on its disk | A disk may be old, and a DataNode may have been down during the takeover |
| Confirm only the replies that carry commands | Enough against loss, but an idle deposed NameNode would go on claiming to lead |
| Hold every heartbeat's reply until the log is synced | On a slow link, two more round trips could pass the DataNode's time limit, and it reports no finished block until it has a reply |

**Test.** `ConfirmingRpcServerTest`. Without the fix a real DataNode deletes the successor's block, and the three replies are given. Our first test saw no deletion even then,
because a NameNode has nothing deleted after a disk's first report. `faults/run unsaved` draws the fault under load. Without the fix, its cluster never became whole again: 21 blocks lacked copies.

**Cost.** A heartbeat to the leader takes one round trip to the journals, which those that arrive together share. An idle leader that hears no majority of them now exits after 20 s, as a busy one did.
