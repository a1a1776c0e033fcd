# On a secure cluster, anyone who reached HDFS could read every table, make an operator and delete loads

**Found by.** The audit of `167f65e`.

**How it showed.** An audit did all three with `curl` and a stock HDFS client, from an address outside the cluster.

**Cause.** HDFS without Kerberos believes the name that a caller gives, and we admitted every name on every port. The documents left
this to a firewall.

**Fix.** Every port wants a password that is derived from the cluster's secret (`HdfsPasswords`).

- NameNodes, journals, failover controllers and the DataNodes' control ports admit only a user whose name is a password. Spark's
  processes keep their own user, and call the NameNodes as a proxy (`PasswordProxyProvider`), so that name does not own their files.
- DataNodes move blocks only for a block token.
- Every web page, and so WebHDFS, wants a second password (`HdfsWebGuard`). The daemons send it as their user agent.

A list of the cluster's hosts was weighed and not built. It admits every local user. HDFS resolves it once, so it would shut out a
machine whose name did not resolve at that moment, and every DataNode would need a restart for each new machine.

A second reader found that block tokens made HDFS depend on clocks: with the NameNodes' a day behind, nothing could be read or loaded.
So they now last a century (`aBlockTokenIsGoodWhateverTheClocksSay`). Whoever could overhear one would overhear the passwords too. The
journal holds the name that opens the DataNodes' control ports, and other users of a machine could read parts of it, so a node's folder is
now private.

The passwords travel in the clear. That takes Kerberos to mend, and is the known issue `hdfs-password-in-the-clear`.

**Test.** `Strangers` in `cluster_test.py` calls nine protocols, asks the three web ports for six pages each, and reads a block, all
without a key. It then replaces a coordinator, adds a DataNode, and loads. `HdfsPasswordsTest` has the known issue.

**Cost.** The protocol changes: a secure cluster must be restarted as a whole for this build. Hadoop's own tools need the new
`hdfs.password`, and HDFS's web pages are closed to browsers. A load must name the cluster's HDFS as `hdfs://hypercube/`, and not by a
NameNode's address. Adding or replacing a machine takes no new step. Block tokens add a keyed hash to each read and write of a block, which we
did not measure.
