# One active gateway

## The problem

Every gateway used to serve at once, and [executors moved](moving-executors.md) to where the queries were. That took a quota, a drain, ten
timestamps and a poll of the other gateways five times a second, and it was one more gate in front of the scheduler. It also bought nothing. 2,000 queries cost a
driver about 400 core-seconds, one gateway ran them in 195 s on 32 eight-core VMs, and [a night over two gateways](losing-a-gateway.md#two-gateways) was slower than over one.

So one gateway is active and the others stand by. That leaves three questions: who is active, what a client gets from a standby, and where the suspects of a crash are tried.

## Who is active

| Option | |
|---|---|
| Curator's `LeaderLatch`, which ties the lead to a session of ZooKeeper's | Not built. Spark's masters use it, and we saw what it does: when the machine of ZooKeeper's leader was killed, the healthy master on another machine lost its lead. For a gateway that would fail every running query. Our sessions last 5 s at most, so a long collection would do the same, and a killed gateway would be replaced only after those 5 s |
| A stored record, and each standby probes the active gateway | Not built. Two gateways that are cut off only from each other would depose each other in turn |
| **A stored record, and Spark's master says when the active gateway is gone** | Built: `gateway/leadership` |

The record is changed by compare-and-set, with Curator's `DistributedAtomicValue`. The master already has the failure detector that we need. It notices a closed connection at once, and its
supervisor dismisses a silent gateway after [a second opinion](silent-machines.md). A standby has a question pending at each master, and is answered when the active gateway's application has gone.

A successor could do nothing sooner, since that is when the executors become free. And a gateway that was deposed in this way cannot keep an executor, whatever it believes: the master has killed them.
The price is that a takeover needs a leading master, and that the master must be ours.

## A client at a standby

| Option | |
|---|---|
| Refuse, and name the active gateway | Not built. The stock client takes one address and follows no redirection, so every analyst's address would go stale at each takeover |
| Take over when the active gateway is idle | Not built. It is never idle during a night. Making it so is the drain that we wanted to delete |
| **Forward the call** | Built: `server/StandbyInterceptor` |

The session lives at the active gateway. Spark's clients name the server's side of their session in every request, so after a takeover they get an error, and never an answer without their settings or their pinned version.
The standby pings the active gateway before it forwards, and holds a call until somebody answers. So a session that begins during a takeover only waits.

With TLS, on one overloaded computer, one run: a small call took 12 ms through the standby and 5 ms directly, and a result of 200 MB took 2.6 s and 1.6 s.

This weakens one promise. A query that was sent to a standby now fails with the active gateway too. The standby names that gateway in a header, the fault tests record it,
and the checker excuses the loss of that gateway and no other. `./hypercube` reads the same header, and connects to the active gateway itself.

## The suspects of a crash

[They are tried at the gateway that crashed](stalls-and-crashes.md#a-query-that-kills-each-gateway-in-turn), which comes back as a standby without executors.

| Option | |
|---|---|
| Try them at the successor | No. A culprit would then crash both gateways |
| Lend the executors for a trial | No. A session's earlier calls have been forwarded by the time that its suspect arrives, and a detached night has no client to take its suspects elsewhere |
| **Hand the lead back** | Built: `quarantine/TrialHandover`. A crash costs two takeovers, and the sessions at the gateway that stood in |

A gateway that cannot write its audit log hands over in the same way, to any standby.

## What a takeover costs

`faults/run takeover --machines 4 --cores 2 --transfers 3e5`, on a computer with twice too much to do, before the warm-up below. A stock client sends a six-table join to the standby at the moment
of the loss. Each figure is from one run, in seconds after the loss. A warm query took 0.5 to 0.9 s.

| The active gateway's | First executor | All executors | First answer | Second answer |
|---|--:|--:|--:|--:|
| Process is killed | 1.4 | 1.6 | 5.9 | 7.2 |
| Machine is frozen | 7.3, 7.2 | 7.9, 7.5 | 18.6, 14.3 | 20.1, 16.1 |
| Machine is cut off | 7.4, 7.5 | 7.7, 7.7 | 17.3, 14.9 | 18.8, 16.4 |
| Machine is killed, and led ZooKeeper and HDFS | 13.8 | 14.0 | 20.4 | 21.7 |
| Process is frozen, on a machine that lives | 18.8 | 19.1 | 25.9 | 28.0 |

The election itself took 0.2 s after a kill. In the fourth row the master lost its own lead with ZooKeeper's leader, and its restart and recovery were half of the wait.
None of this includes a night's layout, which the successor builds again.

## A warm standby

A night of 40 varied queries over a million transfers, on three local machines of two cores. The computer had five times too much to do, so these are CPU seconds, one run for each figure.

| Before the night | Spent by the driver on that | The driver, in the night | The executors |
|---|--:|--:|--:|
| Two such nights | | 19 | 13 |
| The same, and new executors | | 19 | 49 |
| A takeover | | 77, 70 | 49, 52 |
| A takeover, and 3 made-up joins planned | 16 | 61 | 50 |
| A takeover, and 40 planned | 57 | 50 | 47 |

The joins were sent by a client in this experiment, so the middle column includes the server's own work. A cold driver costs about 55 core-seconds, and each cold executor 12.
Planning can save no more than half of the first figure, since a standby has no executor with which to rehearse a job. The first few plans load classes, and repay most of their cost.
Forty do not, and a standby starts on a machine that may be in the middle of a night. So `PlannerWarmUp` plans three.

## What failed

The first `faults/run strike` on this design had three stock clients hang when their gateway was killed. The fault was in the test's own client, whose new observer of headers waited on the thread
of gRPC's that delivers them. Against a closed port it hung 3 times of 3, and after the mend 0 of 40.

The second run failed one query with `SLACK_EXHAUSTED`, when a coordinator that was not its gateway's was cut off. That machine led ZooKeeper, so the master restarted. A healthy worker's own attempt to
register reached the new master a moment before its list of executors did, and Spark killed its executor as unknown. The query had then lost two. `SteadyMaster` now ignores
such an attempt from a worker that it is still recovering. The window is some tens of milliseconds, and no test forces it.

## A hang that looked like the standby's

This run at 62ccbab, before the observer was mended, broke *nothing hangs* as well:

    faults/run strike --seed 24 --machines 4 --seconds 360 --kinds kill_executor freeze_executor full_disk corrupt_shuffle kill_machine one_way_partition

Two of its three requests had been forwarded, and the new active gateway had logged `SESSION_CHANGED`, so we suspected the standby, or a loop in the stock client's retries. Both guesses were wrong.

| Request | What became of its reattachment | How the record shows that the client stood still |
|---|---|---|
| A load and a query, both forwarded | The standby had taken over, and answered `SESSION_CHANGED` 2.3 s after the kill | That answer closes a stock client for good. Yet the gateway had one more call from each session, 1.4 s and 10 ms later, and logged none after that |
| A query at the active gateway | The connection was refused | Its retries last about 5 s, and it asks for its status four times a second. The gateway was back after 30 s, and forwarded nothing for it |

Both answers are a status without headers. gRPC's Python client delivers the status and the empty headers as two events on one thread. If the status comes first, a callback that asks for the headers
waits for its own thread, and no stream of that channel is served again. The stack is `channel_spin`, `handle_event`, `_note`, `initial_metadata`.

To tell the cluster from the client, twelve sessions waited for a query on three local machines while the active gateway's machine was killed. Each entry is from two sessions, in one run.

| The client | Through the standby | At the active gateway |
|---|---|---|
| With the first observer | Hangs, with that stack | Hangs, with that stack |
| With the mended one (9a8620e) | `NO_ACTIVE_SESSION` after 0.9 s | `UNAVAILABLE` after 5.4 s |
| With no observer, as an analyst has it | `NO_ACTIVE_SESSION` after 1.0 s at most | `UNAVAILABLE` after 5.6 s at most |

So the gateway was left as it is. The same command, run once at 828692c, kept all 23 checks. In it three requests were at the active gateway when its machine was killed, and each got an error. None was being forwarded then.

## Wrong guesses

- We expected to tune ZooKeeper's sessions. They cannot be both short enough for a quick takeover and long enough to outlast ZooKeeper's own election.
- We expected the executors' start to be the slow part. It takes about 1.5 s.
- The command line gave a gateway 20 s for its first answer. A standby used to answer at once, and now holds the call until it has taken over, which after a freeze can take as long.
