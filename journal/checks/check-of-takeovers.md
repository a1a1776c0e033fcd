# The check of takeovers

A tester who wrote none of this code held the clients' records against [the promises](../../faults/PROMISES.md), added P101 to P115, and wrote `faults/run takeovers`.
Under 64 faults, no load or statement was lost, none of 2,893 results was wrong or partial, and nothing hung. **Two bugs showed in the runs, and both are fixed.**
The aim was 150 faults on the final code. **Only 14 struck it** (`c519a8f2`).
Each cluster had four machines, as processes on one computer that had up to six times as much work as cores. Each first load had 100,000 transfers, but for the timing. No run was repeated.

| Commit | Run | Seed | Faults | Acknowledged | Nights | Results compared | Checks kept, of 42 |
|---|---|--:|---|--:|--:|--:|---|
| `204a4d42`, with the fix that dismisses a silent gateway | `takeovers` | 93001 | 11, of 10 kinds | 34 | 20 | 477 | **39** |
| `0afc3079` | `takeovers` | 93002 | 6: a cancellation, the active gateway's disk full, its machine killed and cut off, and two executors | 12 | 8 | 178 | 42 |
| `0da4f81d` | `overlapping`, with `directPeers=1` | 93003 | 22, most of them in pairs; 11 while a layout was built | 41 | 13 | 664 | 42 |
| `0da4f81d` | The timing below | 93004 | 1 | 1 | 4 | 552 | 42 |
| `0da4f81d` | `deposed` | 93005 | 4: two NameNodes deposed, one killed with the gateway, and a loss of power everywhere | 31 | 0 | 51 | 42 |
| `57b45c66` | `takeovers` | 93006 | 6: two deposed owners woken, two takeovers in a row, one without its NameNode, and two executors | 23 | 16 | 465 | 42 |
| `c519a8f2` | `takeovers`, also with lost workers | 93007 | 12, of 9 kinds | 21 | 11 | 252 | 42 |
| `c519a8f2` | `layouts` | 93008 | 2: an executor killed, and another two while shards were built again | 3 | 2 | 254 | 42 |

In the four runs of `takeovers`, all 55 nights that nobody stopped were completed without being asked for again. 16 had no client, and 9 of those were taken over, one of them three times. So were 14 attached nights.
In 93003, 41 results met a lost layout in a pass and 36 in the round. No request failed there, and the rows were at most 1.50 times the estimate.

## What 93001 broke

- **A follower undid a cancellation** (`a_night_that_was_stopped_stays_so`). It slept through a takeover and the cancellation, and then submitted the night again. That is
  [fixed](../decisions/night-without-a-client.md#what-a-second-reader-found), and the same fault kept the check in 93002 and 93007.
- That follower ended with exit code 143 (`failures_are_reported_as_documented`), because the tester stopped it to save time.
- **No lone query was answered for 118 s** around a woken owner (`the_cluster_carries_on_without_one_machine`, whose limit is 100 s). The cluster was cold, and had four cores.
  The run has one client for lone queries, a stock one. It waited at the paused gateway, and then for 39 s more until the woken gateway refused it. The successor had the night 17 s after the pause.
  Neither the engine nor the test was changed for this. Two such faults kept the check in 93006, on more cores, so a slow computer may break it again.

No check saw the second bug, in which [a cancelled task cost an executor its shards](../bugs/cancelled-task-abandons-runtime.md). The tester fixed it, and nobody else has read that fix.

Reading the first fix showed two more gaps, which were mended and never met in a run. A client could take on the id of a different night in its folder, and so be told that its own was complete.
And `--cancel` did not hold against an attached client that came back.

## What losing the gateway's machine costs a detached night

Four nights of 136 queries ran in turn on one cluster, over 2 million transfers and with `--no-share`. The machine stayed down until its night had ended.

| Night | Seconds | Longest time between two results |
|---|--:|--:|
| Calm, and cold | 108 | 13 |
| Calm | 48 | 2 |
| The machine killed after half of the results | 87 | 41 |
| Calm, with one new executor | 80 | 9 |

The two warm nights differ so much that the ratio says little: it is 1.8 or 1.1. **The aim of 1.2 for a night of five minutes is not shown.** The standby was active 1.1 s after the kill, began to take the night over after 1.7 s,
and had a new layout after 17 s. We did not find where the rest of the 41 s went. [A longer night](../decisions/night-without-a-client.md#what-a-takeover-costs) took 1.56 times as long.

## The second reading of changed tests

Every test, scenario and checker that was changed or deleted between `0a49fff8` and `c519a8f2` was read.

- One port was weaker. `nightsThatBeginTogetherAtOneUrlReadOneVersion` no longer held a night between its pin and its first log. `NightProceduresTest` now does.
- The one active gateway changed P38, P48 and P58, and their tests with them. A query that is sent through a standby now fails with either gateway. A fatal query still causes two crashes, but one at each gateway.
  The tests hold the new promises as strictly, and the changelog has the change.
- The tests of moving executors and of a client's turns went with that code. The analyst's limit, the gauges and the renewal of a pin were ported.
- `CodedFailureTest` now goes by types. It has lost the case of an unreadable file of a cell, which now gets its code where it arises, and all cases of a failure that arrives only as text.
- `failures_are_reported_as_documented` gained the replies of `--detach` and `--cancel`. The tester wrote that, and nobody else has read it. It changes nothing for other requests.

## What was not exercised

`strike`, `stored`, `damaged`, `cold`, `rolling`, `failovers`, `sessions`, `awkward`, `unruly` and `upgrade` were not run, so the last column of P1 to P100 is as it was. No disk was wiped or old.
No fault struck a night over Iceberg, Delta Lake, Parquet files or S3, a draining machine, or a cell that was known to fetch its tiles directly.
A woken owner has lost its executors, so these runs show only that it writes no log. `DetachedNightTest` shows that it publishes no result.
