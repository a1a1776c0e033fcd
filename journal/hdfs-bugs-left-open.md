# Two bugs around HDFS that stay open

Both are reproduced by tests that are expected to fail. Neither is shown to be impossible to fix, and none of the fixes below has been built.

## foreign-hdfs-deposed-namenode

`UnfencedNameNodeTest` lets a store catch up with the true leader, which then stops serving. HDFS's client goes on at the deposed NameNode, and the next listing lacks a file.

A stock NameNode's reply to a read is the same whether or not it has been deposed. Only a journalled write proves that it leads, and the client may change NameNode between that write and any read.

| Option | What it needs |
|---|---|
| A proxy provider that follows each change of NameNode with a write at the new one | A path that the user may write to. It must also replace the site's provider in every client, among them the cached ones with which Spark lists a load's input |
| Ask the other NameNodes whether they lead | It proves nothing when they are silent, or have stepped down as in the test |
| Ask the journals, as our own NameNode does | Access that a site gives only to its NameNodes |

So the first is the one to try, in the store. It cannot help a user who may only read.

## whole-with-a-bad-copy

`aRestartedNameNodeRemembersDamage`, in `DamagedReplicaRemoverTest`, shows that a report of damage lives only in one NameNode's memory. A fix would journal each report before it is answered, and have a new leader read those blocks before it calls itself up.
Damage that nobody has read, a lost `.meta` file included, is found only by the DataNode's periodic scans. More frequent scans would shorten that time, and could not close it.
