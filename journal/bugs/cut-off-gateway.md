# A gateway that was cut off from the cluster kept its clients waiting, and said that it was ready

**Found by.** The audit of `167f65e`.

**How it showed.** A machine lost the other machines and kept its clients. Its gateway still held its own machine's executor, so it never
refused for want of workers, and `./hypercube` preferred it. Commands waited for as long as the cut lasted.

**Cause.** Readiness looked at the store and the master only at the start, and the clients' heartbeat touched neither.

**Fix.** The gateway asks both once a second, and `ClusterContact` counts their silence in looks. After one patience it is unready, which only steers
new clients. After three it stops its queries, and refuses procedures, the heartbeat among them, so a client moves on even if its request is
stuck in the store's client. The master is asked without waiting: a question to one that has lost power takes 30 s to fail, which would make a failover look like a cut.

A gateway that is cut off from its clients alone held the executors for their abandoned queries for 60 s, which is as long as the same clients
wait for workers at the next gateway. It now pings a client after 10 s of silence and not 30 s, and still waits 30 s for the answer.

**Test.** `cluster_test.py` freezes every other machine. `ClusterContactTest` has the thresholds, and failovers one after another.

**Cost.** If the whole cluster has no master or no NameNode for 36 s, running queries now fail, although some might have outlasted it. A load that is stopped
so ends with exit code 4 unless another gateway settles it. Each gateway sends two small requests a second, and `gateway()` has the new column `ready`.
