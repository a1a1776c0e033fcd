# The status let a worker's disk go before any of its blocks was copied

**Found by.** A tester of the operator's tools.

**How it showed.** The guide says to stop a worker, and wait until `cluster status` tells of no copies in doubt and no blocks that lack one. The first status after the stop told of neither. With a patience of 30 s, three of six machines were removed in that way, and an acknowledged load was lost.

**Cause.** Only a NameNode spoke of copies in doubt, and it takes a third of the patience to miss a DataNode.

**Fix.** While a storage machine is down, the status itself says that copies are in doubt, until the leading NameNode hears no more DataNodes than are up. From then on the NameNode says so, until it has counted what is missing. The guide now also says that the cluster is not whole between the restarts of its coordinators.

**Test.** `ClusterStatusTest`.

**Cost.** None. The line appears only on a cluster that is not whole anyway.
