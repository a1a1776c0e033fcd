# A NameNode that could not prove its lead was believed

**Found by.** Developers and a review of the documents. It was two known issues.

**How it showed.** On another site's unfenced HDFS, a deposed NameNode hid a file from a user who may write nowhere, and from every user [behind a router](router-hides-failover.md).
By reading, the same held for a load whose URL named one NameNode by its host, which we took for a lone one, for a mount table, and for an address that moves between NameNodes.

**Cause.** [A journalled change](foreign-hdfs-deposed-namenode.md) proves the lead only if the user can make one, and the client knows when another NameNode begins to answer. Elsewhere we guessed, and each guess left a gap.
A stock NameNode's reply to a read is the same whether or not it has been deposed, since it does not know. For the user who may write nowhere we had tried all of these:

| Who else could tell | Why that fails |
|---|---|
| The journals, through a change | This user can make none to the file tree |
| The journals, through a delegation token | That needs no permission, and in a trial the deposed NameNode failed to journal it. But with default settings and no Kerberos it gave no token and journalled nothing, and HDFS gives none to a user who logged in with one. Each listing would also make a credential at the site |
| The journals, directly | A site gives that access only to its NameNodes |
| The other NameNodes | [They were asked](read-only-user-misses-input.md), which finds a successor that leads or is silent. One that is a standby again looks like one that never led |
| Their last transactions' numbers, in their replies | [They were compared](standby-is-ahead-of-its-leader.md), but are there only if the site has turned them on. With default settings both NameNodes said 0. The calls that ask for them are the superuser's |
| The same numbers, on their web pages | In a trial `/jmx` gave 2 for the deposed NameNode and 5 for the standby. But a client need not know those addresses, or be let in. A closed port would either refuse sound reads or delay each one and prove nothing, so this was not built |

**Fix.** One rule in `ConfirmedReads`: an answer has the proof, or the operator has declared that HDFS fenced, or the read is refused. The questions to the other NameNodes are gone, and so is the exception for a URL with a host.

`NameNodeLink` tells a NameNode from a router by asking the server whether it has the protocol for failovers. That goes over the client's own connection and needs no permission.
A router's state would not do, since it says that it is active. A provider of failovers counts only if it is HDFS's configured one, or extends that.

Refusing every foreign HDFS until it is declared would have deleted the proof too. But it would stop sites that are safe today, and have them declare what may not be true.

**Test.** `UnfencedNameNodeTest` and `RoutedNameNodesTest`, which runs Hadoop's own router.

**Cost.** A user who may write nowhere, a lone NameNode in safe mode, routers, observers and mount tables need one setting. An HDFS with one NameNode now journals a change for each listing of input and each opening of a CSV file, unless it is declared.

**Not covered.** A proxy below Hadoop's protocol that moves a connection between NameNodes looks like a NameNode. Spark's own reads of a site's tables and paths are Spark's, and get no proof.
