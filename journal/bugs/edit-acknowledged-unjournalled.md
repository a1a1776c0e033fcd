# A change of the file tree could be acknowledged before it was journalled

**How it showed.** In a night on six real machines the active NameNode exited, with no fault. It was ending a segment of its log, and found two transactions in its buffer that it had counted as flushed.
The standby took over in about two seconds and the night ended well, so only the logs told of it.

**The cause.** HDFS's asynchronous edit log gives a change its number at once, and a thread of its own writes it later. When that thread flushes and finds nothing new in the buffer, it counts every number so far as journalled.
HDFS itself seldom asks for a flush with nothing to write. Our `DurableReplies`, part of [the fix for stale reads](deposed-namenode-answers-reads.md), asks whenever a read meets a change that is not yet journalled.
A change that got its number just before such a flush was then acknowledged while it lay in the buffer. The next change would flush it. If the NameNode died first, it was lost, and it could be the rename that publishes a load.
`db1bdbe5` has no `DurableReplies`.

**The test.** `ConfirmingNameNodeTest.aChangeThatOvertakesAReadersFlushOutlivesTheNameNode` forces that order by holding the log's monitor, and then fails over. Without the fix, the new leader lacks the change.

| Option | |
|---|---|
| Wait for the log's own thread, and never ask for a flush | Not built. Any other caller's flush would still have the race |
| The synchronous log, which numbers and buffers a change under one lock | Chosen. `ConfirmingNameNode` sets it, whatever the settings say |

**Cost.** A handler now waits for its own flush. We did not time that alone. The night over 6 billion transfers ran with it.

**Why the fault runs missed it.** A load is followed by other changes within milliseconds, so a kill would have had to strike in that gap, after a rare race.
