# A secure cluster's HDFS sent its passwords, and all rows, in the clear

**Found by.** The author of [the earlier fix](hdfs-believes-strangers.md), who left it as the known issue `hdfs-password-in-the-clear`.

**How it showed.** Whoever listened on a stopped NameNode's port got a password in the first call. With it they could read or change all data, and add an operator.
Whoever read the traffic also got the web password, block tokens that lasted a century, and the blocks themselves.

**Cause.** The password was a user's name, and Hadoop's simple authentication sends that name to whoever answers.

**Fix.** Each kind of connection now proves both ends and is encrypted (`HdfsSecurity`). The options come from reading Hadoop 3.4.2, and only the chosen ones were built.

| For | Option | Verdict |
|---|---|---|
| All | Kerberos | The operator would run a KDC, and tickets depend on clocks. It also holds for a whole JVM, so it would affect loads from any other HDFS |
| All | A TLS relay in front of each port | A NameNode knows a DataNode by its calls' source address. The ports behind the relays would stay open to local users |
| Calls | Delegation tokens | Only a NameNode accepts them, and only from clients |
| Calls | TLS in the server | Hadoop's RPC server has no hook for it |
| Calls | **Hadoop's token SASL with privacy, on every protocol** | Chosen. The setting `rpc.engine.PROTOCOL` lets `SecureRpcEngine` give every server and caller one token, derived from the secret |
| Blocks | `dfs.encrypt.data.transfer` | Its AES has no integrity check. Its keys come from the NameNodes, so two DataNodes that have met different NameNodes may be unable to form a pipeline. It needs block tokens, which either depend on clocks or never expire |
| Blocks | TLS from the socket factory | The factory cannot tell our DataNodes from another HDFS's, and a socket without a channel loses its time limit for writes |
| Blocks | **The JDK's mutual TLS, in place of HDFS's SASL handshake** | Chosen (`TlsStreams`). It lies above HDFS's timed streams, and needs no block tokens. Three fields are set by reflection |
| Web | **Hadoop's HTTPS, with client certificates** | Chosen. A DataNode's inner server has no TLS, so `DataNodeWebGuard` closes it |

Hadoop's client has two habits that an impostor could use. It falls back to no authentication if the server asks, and it takes an error during the handshake for the answer to its call.
`TokenOnlyUser` turns both into a failure to connect. The token's password is derived for a new purpose, so one that was overheard earlier opens nothing.

**Limits.** Token SASL is DIGEST-MD5 with Triple DES or RC4. Those are old, but the password has 256 random bits, and calls carry no rows. All machines share the keys, so a
peer proves that it belongs to the cluster, and not which machine it is. An impostor could therefore pass a connection on to another real daemon, though it could neither read nor change it.

**Cost.** Two runs each of Hadoop's shell against three machines on five cores of a busy computer, the JVM's start included:

| | `0206446c` | Now |
|---|--:|--:|
| Write 256 MiB | 5.0, 5.9 s | 8.1, 7.5 s |
| Read it | 3.4, 4.3 s | 5.6, 4.7 s |
| Write 200 tiny files, one by one | 27.4, 21.5 s | 37.8, 31.6 s |
| Start, and delete them | 3.1, 2.5 s | 3.6, 3.5 s |

A secure cluster must be restarted as a whole. Hadoop's tools need our jars, and its balancer and mover no longer reach the DataNodes.
The one fault of `faults/run unsaved` that finds a call by its name in a packet cannot strike with `--secure`.

**Tests.** `HdfsSecurityTest` has three impostors on a NameNode's port, and one process that uses both our HDFS and an ordinary one. `TlsStreamsTest` checks the time limits.
`Strangers` in `cluster_test.py` records all of a cluster's packets during a load, a restart and a join, listens on a killed machine's ports, and replays what it recorded.
