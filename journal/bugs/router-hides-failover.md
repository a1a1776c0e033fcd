# Behind a router, a deposed NameNode was believed

**Found by.** A review of the documents, which admitted it without a known issue.

**How it showed.** Through one of HDFS's routers, a store caught up with the true leader and listed a new file. That leader stepped down. The router went on at a NameNode that was deposed and not fenced, and the next listing lacked the file.

**Cause.** `ConfirmedReads` asks for [a new confirmation](foreign-hdfs-deposed-namenode.md) when its client changes NameNode. Here the router changes it, and the client counts no failover.

**Fix.** A router is [refused until its HDFS is declared fenced](unproven-namenode-is-believed.md). A journalled change after every read would narrow the gap, but not close it, since a router can leave a NameNode and return between two calls. A site that fences its NameNodes is safe.

**Test.** `RoutedNameNodesTest`. It runs Hadoop's own router, and tells it the NameNodes' states in place of its polling.

**Cost.** The tests of `cluster` need two more of Hadoop's jars.
