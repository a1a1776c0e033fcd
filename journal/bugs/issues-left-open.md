# Known issues that were weighed again, and left open

None of these designs was built. Each was judged by reading.

| Issue | Design | Why not |
|---|---|---|
| `hdfs-password-in-the-clear` | Delegation tokens, whose DIGEST exchange shows no secret | They serve only a NameNode's clients. Journals, failover controllers and DataNodes would still send a name that opens everything. The test would pass, and the hole would stay |
| | A name that changes every minute | It can be replayed within the minute, and HDFS would [depend on clocks](hdfs-believes-strangers.md) again |
| | Kerberos, with a KDC in each supervisor and keys from the cluster's secret | This is the real fix. It needs clocks that agree, TLS on the DataNodes and a login at every start of a daemon, so all runs of faults would have to be repeated on it. A site that needs it today can [use its own secured HDFS](../../docs/operating/security.md#a-kerberos-secured-hdfs) |
| `unused-slot-exhausts-budget` | Go on declining tasks after ten minutes | If Spark never uses the safer slot, the query never ends. A possible failure after a loss is the smaller harm |
| `cartesian-outgrows-estimate` | Keep the output of every join that is read as an RDD | An RDD cannot tell beforehand whether it will be read twice, so every program would write its join's whole output to disk |
