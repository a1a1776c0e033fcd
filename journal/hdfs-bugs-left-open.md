# What stays open around HDFS

[A deposed NameNode of another HDFS](bug-foreign-hdfs-deposed-namenode.md) and [forgotten reports of damage](bug-whole-with-a-bad-copy.md) are fixed. These remain.

## read-only-user-at-deposed-namenode

`UnfencedNameNodeTest.soDoesOneWhoMayWriteNowhere` shows it. A stock NameNode's reply to a read is the same whether or not it has been deposed, since it does not know.

| Who else could tell | Why that fails |
|---|---|
| The journals, through a change | This user can make none |
| The journals, directly | A site gives that access only to its NameNodes |
| The other NameNodes | They prove nothing when they are silent or have stepped down. Asking them would catch a successor that still leads, and has not been built |

Refusing such a user would be safe, but would also refuse every sound read on a fenced HDFS. The user can neither publish nor expire there. A load from that HDFS into another store can miss input.

## Rot that nobody has read

A flipped bit changes no name, length or time, so only reading the bytes finds it. A bit may flip just after any read, so no rate of scanning makes *whole* mean that every byte is sound now.
It means that every copy is there, and that none is known to be damaged. A DataNode reads each copy every three weeks (`dfs.datanode.scan.period.hours`), and checksums keep the damage out of every answer.

## From reading, and not reproduced

- A gateway reads its users, nights and results without `ConfirmedReads`. On another site's unfenced HDFS those reads can be stale.
- A report of damage that reaches no leading NameNode is dropped by its sender. The next read reports it again.
- [A coordinator that was given up](bug-given-up-coordinator-returns.md) while it kept running serves its old log until its supervisor hears of the loss.
- ZooKeeper goes on without a missing member after 20 s, with no operator. If one of the two has an old disk and the other has missed an election, they use an epoch again. If all then stop and start together,
  the third may keep other data under the same numbers. No load is at risk, but there may be no leading master until that member's ZooKeeper restarts beside a leader.
