# A night that needs no client

## The problem

The command line ran the night. It checked each query with one call and ran it with another, so a laptop that went to sleep stopped 2,000
queries, every query was analysed and optimised twice, and the deadline never reached a scheduler. With a URL for `--out`, two clients could
both write `night.json`, and the last writer won.

## Where the night lives now

`BatchCoordinator` is in the spark module, and knows neither the gateway nor the store. It needs a `BatchEngine`, which pins a version, checks a
query and runs one under a lease, and a `BatchFolder`, which holds the results and the log. The gateway supplies both, with its users' rights, its
quarantine and its audit log. A night on somebody else's Spark needs only another pair.

Beginning, resuming and taking over are the same steps: pin, claim, read the log, do what the folder lacks. They differ in one thing. If the log is
unfinished and bears the submission's own id, it is a takeover, and what has failed stays failed. Otherwise the user has asked again, and it is tried again.

A night that is not detached lives inside one blocking `CALL`. Spark already interrupts a call whose client has gone, so that needs no lease and no timer.

## The fence

The election of the active gateway cannot be trusted with results, since a frozen gateway believes for ever that it leads. We considered three fences, and built the last.

| Option | Why not |
|---|---|
| Read an epoch file before each write | A gateway can freeze between the check and the write |
| A folder for each epoch, in which its owner stages its files, and which the next owner deletes | HDFS makes missing parents when it creates a file, so the old owner brings its folder back. A tombstone file in its place has a gap between the delete and the create |
| **One token folder, renamed from epoch to epoch** | |

Renaming the token takes the epoch and deposes the old owner in one atomic step. The owner writes a file anywhere, renames it into the token, and renames it
from there into place. A rename makes no parents, so both steps fail once the token has another name. It costs one more rename for each result and each log.

The log is still `night.json`, and the folders are still the only proof that a query is done ([why](night-runner.md)). What a takeover needs beyond that, the
queries' texts and the user's name, is a file in the store's `nights` folder. It cannot be beside the results, where the analyst could put another user's name in it.

The active gateway looks for such files when it is elected, and every 5 s. The second is a poll, and is meant: a stale gateway may claim a night and then die, and no event tells of that.

## A folder on the client's machine

| Option | |
|---|---|
| The cluster writes to a spool on HDFS, and the client mirrors it | There would be two folders that can disagree, as when the user removes a result. Every small result would be written twice, and would come to depend on the DataNodes |
| **The client's folder is the `BatchFolder`** | Each read, write and publication is a request that the client fetches and answers |

We built only the second. The coordinator is the same, the client's file lock is the fence, and a result is complete when it is on the client's disk. Requests and
replies travel in groups, at most 10 calls a second, and a query gives its lease back before its result is published. The embedded store takes the same path.

## Planning once

The plan from the check is kept for the run, and equal queries share one. That had [failed before](cost-of-a-query.md), for want of heap, so all nights
together now keep only what a quarter of the heap holds, and plan the rest again.

We ran 2,000 varied queries over 20,000 transfers on three local machines of two cores, with a gateway of 4 GB. Each figure is one cold run, on a
host whose load average was 100 to 170 on 32 cores. The clock meant little there, so these are the gateways' CPU times, compilers and collector included.

| | For each query |
|---|--:|
| Before: the client calls `check` and `run` | 254 ms |
| Plans kept, on a heap that grows as needed (with a profiler attached, and by mistake without covering queries) | 265 ms |
| The whole heap from the start | 219 ms |
| And with later compiling by C2 and a tenuring threshold of 2, as now | 200 ms |

The aim of 100 ms is **not met**. We had guessed that planning twice was most of the excess, and were wrong: keeping the plans at first saved nothing. The 2,000 plans and
their scan graphs were 1.2 GB, and G1 marked them again each time that it grew the heap, at 37 ms a query. The profile of that run:

| Part | Of the samples |
|---|--:|
| The JVM's compilers | 31% |
| Its collector | 23% |
| Checking: parsing, analysing and optimising, once | 14% |
| Running: reducing, physical planning, generating code, encoding the result | 11% |
| Calls from the client that keeps the folder, then 20 a second | 6% |
| Spark's scheduler, listeners and messages | 8% |
| The coordinator and `night.json` | 0.4% |

So the code itself takes about 100 ms, and the JVM as much again while it is cold. No single rule or function of ours is worth more than 2%.

## What a takeover costs

On the same overloaded host we killed the gateway's machine when half of those 2,000 queries were complete, with the results on HDFS. The standby claimed the night
after 2 s, began the first query after 41 s, and published the first result after 55 s (one run). Nearly all of that went on reading 1,000 reports and
planning the other 1,000 queries in a cold JVM. The reports are now read beside the planning.

No query runs until all are checked, because the layout and the covering queries are chosen for the whole batch. To start sooner, the engine would have to
add joins to a choice that it has made, where today it chooses anew.

## What went wrong on the way

- The setting `spark.hypercube.share` is off for a session and on for a night. The first version forgot to turn it on, and lost its covering queries silently.
- The log's times used to be the client's. A fault test set a gateway's clock forward, and a night of 16 s reported 3,616. The log now keeps time by a steady clock.
