# The check of the final code

A tester who wrote none of the code held the clients' records against [the promises](../../faults/PROMISES.md), and added P116 to P127.
Under 137 faults at `bb5b9d17`, no load or statement was lost, none of 7,839 results was wrong or partial, and nothing hung. **One query moved 1.55 times its estimate, and that bug is open.**
**The aim of 150 faults was missed,** since other work shared the cores and the time ran out.
Each cluster had four machines, as processes on one computer that had up to eight times as much work as cores. Five clusters ran side by side, each on four cores and with only the JVM's first compiler.
Each first load had 100,000 transfers. No run was repeated. A fault counts only if it struck, and one that the harness deals as a pair, such as a loss while shards are built again, counts once.

| Run | Seed | Faults | Acknowledged | Nights | Results compared | Checks kept, of 42 |
|---|--:|--:|--:|--:|--:|--:|
| `overlapping`, with `directPeers=1` | 95001 | 30 | 94 | 28 | 1,518 | 42 |
| `relays`, with `directPeers=1` | 95002 | 7 | 10 | 9 | 1,184 | 42 |
| `mending`, with `directPeers=1` | 95003 | 9 | 10 | 9 | 1,166 | **41** |
| `takeovers`, with all 11 kinds | 95004 | 17 | 53 | 49 | 1,151 | 42 |
| `strike`, with 21 kinds | 95005 | 37 | 83 | 17 | 786 | 42 |
| `layered`, with 7 kinds | 95006 | 13 | 23 | 22 | 1,100 | 42 |
| `damaged` | 95007 | 3 | 6 | 5 | 188 | 42 |
| `unruly` | 95008 | 1 | 12 | 3 | 84 | 42 |
| `stored` | 95010 | 4 | 6 | 5 | 174 | 42 |
| `takeovers`, with a woken owner | 95011 | 1 | 8 | 5 | 156 | 42 |
| `strike`, with four quick kinds | 95013 | 7 | 18 | 4 | 147 | 42 |
| `strike`, with three quick kinds | 95014 | 3 | 13 | 2 | 92 | 42 |
| `strike`, with three quick kinds | 95015 | 5 | 13 | 3 | 93 | 42 |
| **All** | | **137** | **349** | **161** | **7,839** | |

In 95001 to 95003, 275 results met a lost layout in a pass and 254 in the round. Statements ran beside the nights of 95001 and 95004. All 49 nights of 95004 that nobody stopped were completed.
The three nights of 95008 failed, as they must, for the bad queries in them.

## What 95003 broke

`rows_outside_the_cube_stay_within_the_estimate` (P27) failed for one of its 1,166 results. One executor was killed, and another was frozen while the shards were built again. The answer was right.

| Rows of the query `newest` | Without a loss | In the estimate | Moved |
|---|--:|--:|--:|
| Its block, a single cell | 1,576 | 2,102 | 3,152 |
| The survivors that its left join looks up | At most 205 | 274 | 519 |
| All | | 2,376 | 3,671 |

The reserve pays for fetching each row twice, and the block kept to that. Some of the looked-up rows came at least three times. By the code, `SurvivorFetcher` counts such rows but does not ask for them, so no retry budget stops it.
`shuffled_rows` alone was 1.33 times the estimate. This was the known issue `looked-up-rows-pass-estimate`, and [has been mended since](../bugs/looked-up-rows-pass-estimate.md).

## What two earlier runs broke

| Commit | Run | Seed | Faults | Results compared | Checks kept, of 42 |
|---|---|--:|--:|--:|--:|
| `bd241663` | `layered`, with `directPeers=1` | 94001 | 15 | 727 | **41** |
| `5a8f7207` | `takeovers`, with woken owners and lost machines | 94002 | 6 | 281 | **40** |

- **A block had no estimate or count of its own** (`each_block_is_one_counted_round`, P33). A query with a stage had just been allowed to run its blocks as probes on a cluster. Such a block reported 0 rows, and its rows
  were counted as other rows. The answers were right. No check as strict could be written for that, so `d99cd332` took the change out.
- **An attached night ended with exit code 3 after one fault** (`losing_one_machine_fails_no_night` and `a_fault_is_reported_as_one`, P105). A deposed gateway woke and accepted the night. When that gateway gave up,
  the client went to the successor, which read the night's log once and waited 30 s to take the night over. Meanwhile the old gateway ended the log, so no takeover came.
  Since `47afb433` the successor reads the log again each second. A woken owner kept both checks in 95004. Whether that run met the same order of events is not known, and `NightProceduresTest` forces it.

## The 118 s of the last check

[The last check](check-of-takeovers.md#what-93001-broke) had no answer to a lone query for 118 s around a paused gateway. In 94002 the same fault made a gap of 76 s, and its record shows the parts:

| Seconds | The one stock client's query waited while |
|--:|---|
| 38 | Its gateway was paused. The successor had the night after about 20 s. But the harness ends the pause only when its monitor has seen that, and the monitor's own call was held at the paused gateway for 32 s |
| 38 | The woken gateway reached no master. It stops its queries after [36 s](../../docs/reference/failures.md#when-a-gateway-is-cut-off) of that |

The successor completed a night in that time. So the gap is that of one client that [sends no pings](../../docs/reference/sql.md), and it grows with the monitor's delay. We infer the same for the 118 s, whose record is gone.
Neither the engine nor the check was changed, so a slow computer may break it again.

## Without faults

About 2,400 generated queries ran as nights, on the commits from `e7d60efe` to `d99cd332` as they came. **None gave a wrong answer.** The tables had up to 60,000 rows, with NULLs, extremes, NaN and heavy keys, and some were empty.

| Queries | Aimed at | Compared with |
|--:|---|---|
| 450 | Semi-joins with bounds, and covering queries | DuckDB |
| 500 | Stages that stay in place, their readers' filters, null-safe keys and choices of keys. 300 also ran on a cluster that lost an executor | DuckDB |
| 650 | Any mix of joins, groups, windows and subqueries | DuckDB |
| 840 | Wide decimals, grouping sets, lists, percentiles and the new kernels, also from scratch files | Spark's own operators |

Two other bugs showed, and both are fixed. A query that read only a large stage failed with "No value present" (`6d39f67c`). A huge `collect_list` above a join filled the heap, and ended an embedded night (`29388707`).
Seven queries with `listagg(DISTINCT ...) WITHIN GROUP` beside another `DISTINCT` failed with a `ClassCastException`, also with `--pairwise` and no vector operators.

## What was not exercised

`cold`, `rolling`, `expiring`, `deposed`, `lasting`, `failovers`, `sessions`, `awkward` and `upgrade` were not run, and no worker left or joined. `unruly` ended before its client sent the greedy group.
No fault struck a night over Iceberg, Delta Lake, Parquet files or S3. No layout had over 128 shards, so neither the shuffles that are sized by survivors nor the condensed sketches met a fault.
