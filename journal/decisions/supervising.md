# Keeping the daemons alive, and quick to notice silence

**The problem.** Losing any one machine must stop nothing, and a frozen machine must cost seconds. HDFS, ZooKeeper and Spark each
have failover, but with defaults of minutes, and with gaps that show only when they are put together.

**The shape.** One supervisor on each machine, and none above them. It asks the few leaders' supervisors how things are, and starts a
daemon only when its start can succeed. That replaces both a start-up script, which a real cluster does not have, and the daemons'
own retries, which for Spark come 5 to 20 s apart. A local cluster is the same nodes on loopback addresses, so the tests run what
operators run. From empty disks a cluster is whole in 14 to 18 s on one computer, in 21 to 23 s on 16 VMs, and in 22 s on 100.

## What we found, and what we did

| Found | How | Done |
|---|---|---|
| A NameNode knows a DataNode by the address that it calls from, which on loopback is 127.0.0.1 for all | Reading | HDFS's daemons bind their outgoing sockets (`OwnAddressSockets`). Ports then stay the same everywhere |
| With fixed ports, a new master takes a new worker for its dead predecessor, and the worker stops registering | Reading, after a prototype hung on a full restart | Workers and gateways start only once the leader has forgotten their predecessors, and are restarted if it does not know them. The prototype's cure, a fresh ZooKeeper folder for each full start, needs somebody who knows that a start is a full one |
| A master has no heartbeat from gateways, so a frozen one would keep every executor | Reading | The leader's supervisor dismisses a silent gateway |
| Freezing a machine whose master was only the *standby* left no master for 30 s. The leader had been talking to the frozen ZooKeeper and resigned; restarted, it waited 20 s for the same one | A test | A master uses only the ZooKeeper on its own machine |
| Losing the first gateway's machine also cost a master's election: 11 s before executors could move | A test | Masters now sit with the NameNodes, and the first gateway apart |
| Under steady loads a returned standby NameNode stayed in safe mode for minutes | The fault harness | We guessed that it lagged behind the leader's deletions, and made it catch up every second; it stuck all the same. The cause was our own setting: we had lowered safe mode's threshold to one copy, and HDFS then never counts a block that it completes from the log with two. The threshold is two again, and the supervisor ends the wait when no DataNode has arrived for 10 s |
| Files of process ids go with a wiped disk, and miss executors | On paper | Processes are known by a mark in their environment |

On 16 VMs, with a load and a query taking turns at about 5 s each: cutting off the leading NameNode's machine made one load take
20 s; freezing the busy gateway's made one query take 31 s; cutting off a worker made one load take 25 s. None failed or was wrong.
Each was tried once.

## How fast an executor starts

An executor belongs to one gateway, so it is started anew whenever it moves. Four one-core executors on a shared computer, two runs
each, in seconds from the moment that the driver is up:

| | Until all have registered | Until a first small write has ended |
|---|--:|--:|
| Plain | 2.0, 2.4 | 7.9, 8.2 |
| With a class archive | 1.0, 0.8 | 6.6, 5.8 |

So the archive stays, though most of a cold executor's cost lies elsewhere. It takes 20 s of one core to make, once for each
build, in the background. Its list of classes is committed, because a node has no cluster to learn them from when it first starts.
A list that also covered gateways was twice as long (25,000 lines), and gateways seldom start, so we kept the short one.

Executors use transparent huge pages, since their heaps are large primitive arrays that are probed at random. We first gave them
the parallel collector, reasoning that throughput matters most. That was wrong: it copies every young array. Over four triangles on
one core with 2.5 GB, it paused for 6.2 s and G1, which leaves large arrays in place, for 1.2 s; with bands, 5.0 s against 1.5 s.
(One run each, on a busy machine. The triangle's own time did not measurably change there.)

## Memory on a machine of 1 core and 4 GiB

After a triangle over 291 million transfers on 97 such workers: the executor held 2.9 GB with a heap of 2,589 MB, and the supervisor,
the worker and the DataNode 150 to 200 MB each. About 300 MB were left, and the kernel killed nothing on any machine.
