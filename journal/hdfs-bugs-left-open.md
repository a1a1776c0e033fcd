# What stays open around HDFS

[A deposed NameNode of another HDFS](bug-foreign-hdfs-deposed-namenode.md) and [forgotten reports of damage](bug-whole-with-a-bad-copy.md) are fixed. These remain.

## read-only-user-at-deposed-namenode

`UnfencedNameNodeTest.oneWhoMayWriteNowhereSeesTheWorkOfASuccessorThatHasSteppedDown` shows it. A stock NameNode's reply to a read is the same whether or not it has been deposed, since it does not know.

| Who else could tell | Why that fails |
|---|---|
| The journals, through a change | This user can make none |
| The journals, directly | A site gives that access only to its NameNodes |
| The other NameNodes | [They are asked](bug-read-only-user-misses-input.md), which finds a successor that leads or is silent. One that is a standby again looks like one that never led |
| Their last transactions' numbers | A client's calls carry them only if the site has turned on observer reads. The web pages have them, but a client need not know those, or be let in. This was not tried |

Refusing such a user would be safe, but would also refuse every sound read on a fenced HDFS. The user can neither publish nor expire there. A load from that HDFS into another store can miss input.

## Rot that nobody has read

A flipped bit changes no name, length or time, so only reading the bytes finds it. A bit may flip just after any read, so no rate of scanning makes *whole* mean that every byte is sound now.
It means that every copy is there, and that none is known to be damaged. A DataNode reads each copy every three weeks (`dfs.datanode.scan.period.hours`), and checksums keep the damage out of every answer.

## A journal that is ahead of both others and cannot start

The cluster waits, and that is right. Suppose that m1 and m2 journal a load which m3 misses, and that m2 then gets an old disk back. Only m1 has the load, and the disks look the same as after an edit that was never acknowledged.
Copying m1's log to another coordinator would need a replication protocol of our own. [The status says what to do](bug-status-gives-wrong-advice.md): mend m1, or stop its node and accept the loss.

## Risks that were known only from reading

Each has since been reproduced: [a gateway's stale reads](bug-gateway-reads-at-deposed-namenode.md), [dropped reports of damage](bug-damage-reported-while-nobody-leads.md),
[a coordinator that was given up while it ran](bug-given-up-coordinator-keeps-running.md) and [ZooKeeper's reused numbers](bug-zookeepers-keep-different-data.md).
