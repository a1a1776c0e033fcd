# A secure cluster's own traffic was not encrypted

**Found by** the review of known bugs. The documents admitted it as a limit.

**How it showed.** Whoever listened on a stopped supervisor's port was sent the supervisors' password, which opens the journals' segments and `accept-loss`, and his answers were believed.
A stopped master's web port got `web.password` from its supervisor. Shuffled rows could be read on the wire. ZooKeeper's and Spark's SASL sent no password, but protected nothing after the login, so whoever relayed one could take over its connection.

**Cause.** Nothing proved a server to its client, and no library's encryption was on.

**Fix.** `cluster keys` makes one TLS key, `cluster.p12`. Supervisors and ZooKeeper demand it of both ends, and their passwords are gone. Spark's transport, which the exchange uses too, and the masters' and workers' pages show it as servers.

| Option | Why not |
|---|---|
| A key for each machine, under an authority | A new machine would need a new certificate, and every machine holds `cluster.secret` anyway |
| A key derived from `cluster.secret` | The JDK cannot make one from a seed without cryptography of our own |
| `spark.network.crypto` | It covers only Spark's transport, so the key would still be needed |

**Test.** `SupervisorTlsTest` plays the impostor and three kinds of stranger. `Strangers`, in `cluster_test.py`, does so on a whole cluster.

**Cost.** A secure cluster is upgraded with all its nodes stopped. A question to a supervisor takes 3.8 ms of its processor time, where it took 0.65 (1,500 questions on a busy machine, with resumed TLS 1.2 sessions).
1,000 workers would have kept more than a core of each coordinator's supervisor busy, so they now ask every 8.3 s instead of every 3.3 s. That figure is computed, and no such cluster was run.
