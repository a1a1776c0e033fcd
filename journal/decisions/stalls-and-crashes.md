# Gateways that stall, crash, or never start

An audit found three ways in which a gateway was of no use while the cluster said that all was well. All runs below are on one busy
computer, with three machines, two gateways and heaps of 1 GiB, from cold.

## Ready, while it crashes in a loop

`/ready` answered before the gateway's first statement, which is what opens the store. So a gateway was "up" for a moment in every
life. We looked for siblings by giving `cluster up` other settings that cannot work, once each:

| Setting | Before | Now |
|---|---|---|
| A listener class that does not exist | "Ready" after 96 s, when each gateway had died five times | Fails, and names the class |
| A store on a host that does not exist | "Ready" after 39 s. Nothing had touched the store | Fails after 50 s, with `UnknownHostException` |
| A stack too small for executors to start | "Ready" after 35 s | Fails after 33 s, and names an executor's log |
| A value that DataNodes refuse | Still waiting when we stopped it after 90 s | Fails after 17 s, with HDFS's own sentence |

A gateway is now ready only after it has listed the store, planned a statement, and seen an executor start somewhere. We did not make
it run a job: that would count as demand, and take executors from the busy gateway at each restart of the standby. It does not read
a manifest either, since one damaged version would then keep every gateway down.

Each supervisor counts deaths. One death is no loop, because a master resigns by exiting and tests kill daemons. We first meant to
count executors by their folders, but executors that move between gateways start as often as ones that crash. Only the worker's log
tells the two apart.

## Ready, while it is deadlocked

| Option | |
|---|---|
| Run a small query now and then | No. It waits behind a long one, so a busy gateway would look stalled; and a standby has no executors |
| Restart when no query's progress has moved | No. One long slice, or a NameNode's failover, looks the same |
| **Probe each thread and lock that scheduling needs** | Built. A probe needs no executor and no slot |

A false restart costs a night its work, so every rule asks for positive evidence. A probe that stands in a long queue also passes
when a task is launched. "Nothing runs" is a stall only if a job waits, or every admitted query is marked as waiting for another; a
query that does anything else on the driver is given the benefit of the doubt. Time is counted in looks, as the supervisors do.
The price is that a task which polls the driver for ever is not noticed.

## A query that kills each gateway in turn

On the old code, `SELECT length(repeat('x', 2000000000))` through `query` killed both gateways twice each, and ended with exit code 3,
"try later".

| Option | |
|---|---|
| The client stops after one lost gateway | No. Innocent queries would fail with it, and other clients would not stop |
| Blame the crashing thread, from the JVM's error file | No. Running out of memory writes no such file, and the thread that fails to allocate is often innocent |
| The survivor runs the suspects one at a time | No. That finds the culprit by losing the survivor |
| Write the evidence to the store | No. The client's failover races with the write |
| **Try the suspects at the gateway that crashed** | Built. The others ask its supervisor about each query as it arrives |

So a culprit costs one gateway twice, and is convicted only on a crash that it caused alone. Its neighbours lose a restart, and then
run one at a time. A stall counts as a crash, since a query that hangs one scheduler would hang the next.

Two things showed only on a real cluster.

- In the first run of the test, the second gateway seems to have died too; we had kept no logs. A dying process closes its
  connections before its parent can read its exit code, so the supervisor could be asked too early. It now waits for a process that
  is on its way out, and the failure has not been seen since.
- A query that fills the heap slowly keeps the gateway collecting for many seconds, and the client may leave before the crash. So
  the queries of a gateway that computes and does not answer are suspects already. We had expected such a gateway to stay silent, but it
  answered between two collections; hence the 10 s for which that suspicion lasts. No test forces this order of events.

A night of seven queries, one of which exhausts the heap while it is checked, lost one gateway twice and the other never; the six
others completed, in 61 s. `faults/run strike --seed 7 --machines 4 --cores 2 --transfers 1e5 --seconds 300`, with kills, freezes, isolation and
power losses, kept every promise at a load average over 100. Its record has no stall, and no query that was suspected.

We had also expected the stock client to send its query again and again. It waits for its gateway, finds that its session is gone,
and gives up. It is the user or a scheduler who sends the query again, so a fingerprint must not depend on the session.
