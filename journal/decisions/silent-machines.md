# Not waiting for a silent machine

## The problem

A killed process closes its connections, and costs a second or two. A machine that loses power, freezes or is cut off closes none, and
each party waited out a time-out of its own. On VMs, two-second queries had twice stalled for over 30 s, and we did not know why.

`faults/run stalls` has three clients repeat one kind of query, takes a worker's machine away, and prints the longest query.
These are seconds on 5 local machines sharing 6 cores of a busy computer, one run each. A calm query takes 0.3 to 2.3 s.

| The query mostly | Killed, before | Frozen, before | after | Cut off, before | after |
|---|--:|--:|--:|--:|--:|
| Reads | 3.3 | 12.5 | 7.3 | 18.3 | 6.5 |
| Writes a small result | 1.4 | 12.1 | 3.7 | **26.6** | 3.9 |
| Writes a large result | 1.5 | 14.1 | 8.2 | 12.2 | 5.4 |
| Fetches tiles | 4.0 | 15.0 | 5.2 | 13.3 | 4.4 |
| Broadcasts | 0.9 | 12.4 | 5.2 | 18.5 | 3.5 |

There were three waits, and a query could meet them one after another.

- **The executor** was given up after 12 s without a heartbeat.
- **A fetch from it** waited 12 s more on an idle connection, and was then tried again. Tiles did not, since their tasks ask the
  driver. But every task's code is a broadcast, which Spark fetches from any executor that has it.
- **A write** waits for its pipeline for the socket's time-out and 5 s for each DataNode in it: 20 s. The 5 s are a constant in HDFS.

The last gave a stall like those on the VMs, whose logs we no longer had; so it is the likely cause, and not a proven one.

## Options

- **Shorter time-outs.** An executor's full collection, or a DataNode's sync, may take many seconds on a healthy machine. Giving such
  a one up spends a query's slack, and under load would strike many at once. Not tried.
- **Writing twice,** and keeping the first copy to finish. It would do for a report, but not for rows that stream out of a join. Not tried.
- **A witness.** Each machine has a supervisor, which is small and idle. If a process is silent for a second, its supervisor is asked.
  If that answers, the long time-outs stand. If it is silent for 2.5 s too, the machine is gone.

We took the witness, in three places.

| Who | Then |
|---|---|
| A gateway (`heartbeat/FailureDetector`) | Dismisses the executor, and tells the others with their next beat to hang up on it |
| Every client and DataNode of HDFS (`HdfsConnectionMonitor`) | Shuts its sockets to that DataNode or NameNode, so that HDFS recovers as from a crash |
| The leading master's supervisor | Frees a gateway's executors, if another coordinator finds its machine silent too |

Whoever is cut off finds all others silent. So the short way is taken for one machine at a time, or a quarter of the executors, and
a gateway needs a second opinion. The price: a fault of 4 to 12 s, which used to be sat out, now costs an executor and its warm state.

The worst machine to lose is the first, which at the start leads ZooKeeper, HDFS and Spark at once. Frozen (`--victim m1`), it had
successors after about 10 s: 3 for ZooKeeper to notice, and then a whole session's 5. The longest query took 17.6 s, and 14.2 s once clients
also hung up on the NameNode; one run each.

## A full disk

Spark gives a failed task to the next free slot, which is the one that it has just left. So one full disk used up a task's 8 attempts
(seed 311). Spark can exclude an executor, but placement would go on declining other slots in its favour. Instead the executor
*leaves*, which every query survives, and the master starts none there for 30 s. It stays if most others lack room for its files, since
then the query is too large for every disk, and should fail with the true reason.

## A master that wakes

Killing the leading master once cost three healthy workers (seed 103). The cause lay 70 s earlier. The *previous* master had been frozen,
and deposed. It woke, found that no worker had been heard for 10 s, told the gateways that their executors were lost, and erased the
workers from ZooKeeper, which fences nobody. Only then did it read that it no longer led. The next master to take over knew two of five.

`SteadyMaster` halts before it acts on anything if it has been frozen for as long as its session lasts. It counts silence in looks
that it has taken, as the roll call does, so a clock that jumps dismisses nobody. `faults/run succession` lost an executor with the old master,
and loses none now.

## The runs afterwards

`faults/run strike` on 5 local machines, with the strict wait and the stricter checker. None was repeated.

| With | Faults | Queries complete, not | Met one lost machine, not their gateway's | Violations |
|---|--:|--:|--:|---|
| `--seed 103 --transfers 5e5 --seconds 600` | 40 | 348, 11 | 114 | None |
| `--seed 311 --transfers 5e5 --faults 200 --seconds 690` | 59 | 718, 7 | 229 | None |
| `--seed 5 --transfers 3e5 --kinds full_disk --faults 5` | 5 | 93, 0 | 66 | None |
| `--seed 7 --transfers 3e5 --seconds 400 --kinds power_loss freeze_machine isolate_machine one_way_partition packet_loss full_disk clock_skew` | 17 | 320, 7 | 166 | **One hang** |

The hang was a stock Python client whose gateway lost power a second into its query. Our reading: its request for the status had been
acknowledged and not yet read, so it had nothing more to send, and the one reset that the dying kernel sent was lost. Staging just that
left a stock client still waiting after 50 s, while one with gRPC's pings had its error in 10. We thought that no server could mend this,
and [were wrong](stray-clients.md).

In that run a silent gateway's executors were freed 4 and 5 s after its power loss. By the old rule's time-outs it took about 15.

## Wrong guesses

- Small writes first seemed never to stall: 0.3 and 0.4 s. Those runs came after kills on the same cluster, and no write went to
  the victim any more. We think that the NameNode had booked a block's worth of its 4 GiB disk for each failed pipeline. The table has
  runs on a new cluster; its large writes "before" are not, and may be too kind.
- We suspected fetches of tiles, and they were the one thing that did not wait.

## Limits

A frozen executor on a living machine still takes 12 s. A machine that loses three packets in ten is heard often enough to stay, and
held queries up for as long as that lasted, 18 s.

Ports are fixed, so when a master's old connection to a machine that has lost power is reset at last, Spark takes the worker or gateway
that has just started there for dead. They register or restart by themselves; seen once, it kept a gateway away for 17 s more.
