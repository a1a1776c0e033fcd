# What stays open around HDFS

[A deposed NameNode of another HDFS](foreign-hdfs-deposed-namenode.md) and [forgotten reports of damage](whole-with-a-bad-copy.md) are fixed. These remain.

## damage-report-reaches-no-namenode

The first option below [was built later](damage-report-reaches-no-namenode.md).

`DamagedReplicaRemoverTest.damageThatAReaderFindsWhileNoNameNodeRunsIsRemembered` shows it. The reader gets the right bytes from another copy, and `DFSClient` drops its report after the last try.
A DataNode keeps trying with its own reports, but a reader never tells it of damage.

| Option | Why it was not built |
|---|---|
| A queue of reports in each reader | It needs our own `DFSClient` in every process, and is lost with an executor or a command that ends |
| DataNodes check all that they send | Every read would be checksummed twice, in a class of HDFS's that has no hook for it |

## worker-without-datanodes-gets-work

`UnreadableInputTest.anExecutorThatReachesOnlyTheNameNodeGetsNoMoreWork` shows it, over a file system that fails as HDFS would. No real link was cut. `StoreProbe` asks only for a folder's status, which the NameNode answers.
The probe would have to read the missing block, at the executor and at the driver. But one thread of the driver answers all executors, and each block that is really lost would hold it for up to 15 s.
A DataNode that restarts between the reads would also cost a sound executor, and with it every query's reserve for one loss. So that was not built.

## Rot that nobody has read

A flipped bit changes no name, length or time, so only reading the bytes finds it. A bit may flip just after any read, so no rate of scanning makes *whole* mean that every byte is sound now.
It means that every copy is there, and that none is known to be damaged. A DataNode reads each copy every three weeks (`dfs.datanode.scan.period.hours`), and checksums keep the damage out of every answer.

## A journal that is ahead of both others and cannot start

The cluster waits, and that is right. Suppose that m1 and m2 journal a load which m3 misses, and that m2 then gets an old disk back. Only m1 has the load, and the disks look the same as after an edit that was never acknowledged.
Copying m1's log to another coordinator would need a replication protocol of our own. [The status says what to do](status-gives-wrong-advice.md): mend m1, or stop its node and accept the loss.

## Risks that were known only from reading

Each has since been reproduced: [a gateway's stale reads](gateway-reads-at-deposed-namenode.md), [dropped reports of damage](damage-reported-while-nobody-leads.md),
[a coordinator that was given up while it ran](given-up-coordinator-keeps-running.md) and [ZooKeeper's reused numbers](zookeepers-keep-different-data.md).
