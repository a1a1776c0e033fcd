# One active gateway

## The problem

Every gateway used to serve at once, and [executors moved](moving-executors.md) to where the queries were. At `db1bdbe5`, three or four small queries at the second gateway doubled a night,
because they took half of its executors and so destroyed its layout. `queries()` and `cancel()` saw one gateway only. And [a night over two gateways](../measurements/losing-a-gateway.md#two-gateways) was slower than over one.

`9338e7d7` had an election that never reached the main line. We took over its record and its forwarding, and changed the rest.

## Who is active

| Option | |
|---|---|
| Curator's `LeaderLatch`, which ties the lead to a session of ZooKeeper's | Not built. Our sessions last 5 s, so a long collection would depose a gateway, and so would the loss of ZooKeeper's leader. Spark's masters use it, and do lose their lead in that way |
| A stored record, and each standby probes the active gateway | Not built. Two gateways that are cut off only from each other would depose each other in turn |
| **A stored record, and Spark's master says when the active gateway is gone** | Built: `gateway/leadership` |

A successor could do nothing sooner, since that is when the executors become free. The price is that a takeover needs a leading master, and that the master must be ours.

A process is active at most once, and exits when it is deposed. `9338e7d7` let it go back to standing by, which would now have to undo sessions, layouts and nights. A restart takes about 10 s, in which there is no standby.

## Busy is not dead

Three timers could each end a healthy but overloaded gateway's night. We found them by reading, and no test overloads a gateway.

| Timer | Was | Now |
|---|---|---|
| The gateway does not answer its supervisor | Dismissed after about 15 s | Kept for about a minute if its process uses the processor. A frozen one uses none |
| Its supervisor does not answer two other machines | Dismissed after about 5 s | Only if the machine's kernel accepts no connection either. Otherwise the gateway itself is asked, as before a slow dismissal |
| It does not answer a client's heartbeat | The client left after 8 s | The client asks a standby, which holds the question until the gateway answers or is replaced |

One timer is unchanged: a master that takes over drops a gateway that does not answer it within about 3 s.

A gateway that collects without end now costs a minute. A machine whose processes are all stopped by a signal still accepts connections, and so is given up later than one that has lost power.

## A client at a standby

| Option | |
|---|---|
| Refuse, and name the active gateway | Not built. The stock client takes one address and follows no redirection |
| Relay the TCP connection | Not built. It is less code, but cannot give a coded error, or hold a call through a takeover |
| **Forward each call** | Built: `server/StandbyInterceptor`. Each client's connection gets one of its own, since the active gateway tells by its connection that a client has gone |

This weakens one promise: a query that was sent to a standby now fails with the active gateway too. The standby names that gateway in a header, and the fault checker excuses its loss and no other.

## The suspects of a crash

[They used to be tried at the gateway that crashed](stalls-and-crashes.md#a-query-that-kills-each-gateway-in-turn), which now comes back without executors.

| Option | |
|---|---|
| Hand the lead back to it, as `9338e7d7` did | No. A culprit then costs three takeovers, and sparing the other gateway saves no session |
| **Try them at the active gateway, once a standby is ready** | Built. A culprit costs two crashes, as before, and two takeovers. An innocent suspect costs none, and its client need do nothing |

A trial now holds up the whole cluster. So it never begins while a night has other work, it holds new queries back for 5 s at a time while it waits to be alone, and it is stopped when another query has waited for half of
`queueWait`. An innocent query that is longer than that must wait for an idle cluster, or for the suspicion to lapse after an hour.

## What a takeover costs

Three local machines of two cores, on a computer with twice too much to do. Each row is one run, in seconds after the signal. The query is a small join from a new session at the successor.

| The active gateway's | Successor is active | It has two executors | First answer |
|---|--:|--:|--:|
| Process is killed | 0.4 | 1.8 | 6.5 |
| Machine is killed | 0.5 | 1.8 | 5.9 |
| Machine is frozen, and led ZooKeeper and HDFS | 12.5 | 12.7 | 16.3 |
| Process is frozen, before the mend below | 32.1 | 33.5 | 37.4 |

A night also pays for its layout and for cold executors again. We ran `bench/run night --machines 4 --cores 2 --memory 1500m --transfers 4e6 --queries 2000 --runs 1 --warm-up 0 --kill gateway` once,
on 7 cores of a computer whose load average moved between 70 and 140. The first and the last night agreed in every query's number of rows. Values were not checked.

| Night, in this order | Seconds |
|---|--:|
| Calm, and cold | 185 |
| A machine smaller | 110 |
| The gateway's machine killed halfway | 218 |

**That is 1.99 times the smaller night, and the aim of 1.2 is not shown.** The load makes the ratio unreliable, as the first two rows show. No query ended for 30 s around the kill, and 27 ran again.
The second half then took 93 s and the first 81. By those figures the kill cost about 42 s, which would be 1.14 times a night of five minutes. On large data the layout alone takes about as long again.

## What failed

**No silent gateway was being dismissed.** The last row should have been about 17 s. The master's supervisor dismissed a gateway through the master's web page, and Spark 4.1.4 answers that with 403 unless the request has a
token from the page. The 32 s were the gateway's own supervisor killing it, which does not happen on a machine that has lost power. The third row hid the fault too, because the master had restarted.

The supervisor now writes the application's id to the master's standard input. `GatewaysTest` freezes the gateway's supervisor as well, so that only the master can end the wait. We first took the test's failure for a race in
the test, and made it tolerant. Only timing the takeover showed the cause.
