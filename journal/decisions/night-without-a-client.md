# A night that needs no client

## The problem

The command line ran the night. It checked each query with one call, asked for turns with another, and ran the query with a third. So a laptop that went to sleep
stopped 2,000 queries, and `night.json` went on saying `running`. With a URL for `--out`, two clients could both write `night.json`, and the last writer won. The scheduler's queue
had a mirror in the client (`TurnTaker`) and another in the gateway (`BatchTurns`), 430 lines whose only job was to keep the two in step over a connection that may break.

`9338e7d` was a first attempt. It never landed, because it would have reopened three bugs that were mended meanwhile.

## Where the night lives

| Option | |
|---|---|
| In the spark module, behind an interface that the gateway implements, as in `9338e7d` | That needed a second copy of how a query is analysed, guarded and run. The copy lacked the guards of [an analyst's file](../bugs/night-runs-analysts-commands.md) and the [limit on a check](../bugs/slow-check-holds-up-night.md) |
| **In the gateway module, calling the procedures that a client would** | `check`, `run`, `pin` and `copy_result` are called in the process, without a statement. Rights, limits and the audit log are theirs, and cannot drift |

The classes that ran the night moved with their tests. A night adds only two things to a call, which no client can give: a turn that has already come, and the rename that publishes.

Beginning, resuming and taking over are the same steps: pin, claim, read the log, do what the folder lacks. They differ in one thing. If the log bears the
submission's own id, it is a takeover, and what has failed stays failed. Otherwise the user has asked again, and it is tried again.

A night that is not detached lives as long as one blocking `CALL`. Spark already interrupts a call whose client has gone, so that needs no lease and no timer.

## The fence

The election of the active gateway cannot be trusted with results, since a frozen gateway believes that it leads until it hears otherwise.

| Option | Why not |
|---|---|
| Read an epoch file before each write | A gateway can freeze between the check and the write |
| A folder for each epoch, in which its owner stages its files, and which the next owner deletes | HDFS makes missing parents when it creates a file, so the old owner brings its folder back |
| **One token folder, renamed from epoch to epoch** | |

Renaming the token takes the epoch and deposes the old owner in one atomic step. The owner writes a file anywhere, renames it into the token, and renames it
from there into place. A rename makes no parents, so both steps fail once the token has another name. It costs one more rename for each result and each log.

The log is still `night.json`, and the folders are still the only proof that a query is done ([why](night-runner.md)). What a takeover needs beyond that, the
texts, the settings and the user, is a file in the store's `nights` folder. It cannot be beside the results, where an analyst could put another user's name in it.

We first meant to write the election's epoch into the token, so that a deposed gateway could not claim a night back. But a gateway without an election has only its clock for an epoch, and
one that restarted with its clock behind could then never take its own nights over. So the token counts by itself, and any claim succeeds. That is safe, and costs at most the queries in flight.
To make it rare, a gateway claims at once only when it has just become active. After that it looks every 5 s, and claims a night whose log has not changed since the last look.

`DetachedNightTest` pauses a gateway whose query waits at a gate, lets a second take over, and then wakes the first and opens only its gate. No election is there to
end it, and the result's name is free, so only the fence stands in its way.

## A folder on the client's machine

| Option | |
|---|---|
| The cluster writes to a spool on HDFS, and the client mirrors it | There would be two folders that can disagree, as when the user removes a result. Every small result would be written twice |
| **The client answers the night's requests** | Each read, write and publication is a request that the client fetches. Requests and replies travel in groups |

We built only the second. The client's file lock is the fence, and a result is complete when it is on the client's disk. The embedded store takes the same path.
Such a folder has no other writer, so its log cannot be ended after a `kill -9`. It now says when it was written.

## What it costs

An embedded night of 600 varied queries over 100,000 transfers, on four cores of a crowded computer, the two builds in turn:

| | CPU seconds | Seconds |
|---|--:|--:|
| The client runs it | 158, 155, 157 | 100, 58, 122 |
| The engine runs it | 147, 164, 159 | 62, 58, 135 |

So nothing is gained or lost there. We did not compare the two on a cluster.

## What a takeover costs

A detached night of 2,000 varied queries over the same data, with its results on HDFS. All four machines of a local cluster shared three cores of that computer. Each figure is of one run.
The killed machine had the active gateway, and also led ZooKeeper, the NameNodes and the masters.

| | Seconds |
|---|--:|
| Calm and warm, on the three machines that were left | 203 |
| With the kill, after 111 s and 888 results | 316 |
| From the kill until the next gateway had claimed the night | 12 |
| Until its first query began | 22 |
| Until its first result | 53 |
| Until results came at about the old rate | 90 to 110 |

That is 1.56 times, and the aim of 1.2 is **not met** here. Only 13 runs were lost. We infer that the rest is three new executors and a cold gateway, which load and compile
classes on the same three cores. Real machines would do that side by side, but would also have a real layout to build again. Neither cost can go while executors
die with their driver ([losing-a-gateway.md](../measurements/losing-a-gateway.md)). A first calm night took 406 s, while it was cold and the test suite had the cores, so it is no baseline.

Every query had exactly one successful run, and the same number of rows as in that first night. In a night of 150 queries we paused the active gateway instead, and let it go after the
takeover, 21 s later. That too ended with one successful run of each.

## What a second reader found

- **A follower undid a cancellation.** It had an id of its own, so when it came back after a takeover it looked like a user who asks again. It now takes on the id of the night that has accepted it,
  and submitting an id whose log has ended only returns that log.
- A cancellation whose reply was lost failed when it was repeated. It now gives the last log.
- One query with `VERSION AS OF 99` halted the whole night, since its code is also that of a night whose own version has gone. The night now asks whether it has.

## Smaller decisions

- **The clock.** The log's times were the client's, and a fault test sets a gateway's clock an hour forward. The log now keeps a steady clock, which starts at the client's time if the gateway's
  disagrees. The night still starts when the command does, so `seconds` includes the start of an embedded engine, as before.
- **The sample** from which the layout is designed is drawn from the queries that are left. It was drawn from all, and if most of it was done, a resumed night checked everything before it ran anything.
- **One request finds all published results.** Reading a report for each query would have cost a fresh night on a client's disk 2,400 round trips.
- **All texts travel in one request,** which has a limit. So that one analyst cannot stop a night with a few files of 16 MiB, the longest files fail until the rest fit.

## A takeover that never came

In `faults/run takeovers`, a woken gateway that had been deposed accepted an attached night. Its client then went to the successor, which saw a running log and waited 30 s for the takeover. Meanwhile the old gateway
ended the log, since its client had gone, so the client was refused with `LIMIT_REACHED`. The successor now reads the log again each second, and resumes the night once that has ended (`NightProceduresTest`).
