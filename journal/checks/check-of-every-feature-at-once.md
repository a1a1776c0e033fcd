# The check of every feature at once

A tester who wrote none of the engine held two records of commit `50d5cda0`, with 165 faults, against [the promises](../../faults/PROMISES.md).
**No load was lost, no answer was wrong or partial, and nothing hung. P24 broke in a small way, and P19 and P39 as before.**
Later changes to the product were not struck: `b9c3dbe0`, to the headers of CSV files; `b9e80ab2`, which takes a faster digest of strings out again; and `6d8bb8fd`, which only adds parentheses to a call.

## Method

`faults/run combined` is new. Its clusters are secure, with `magnify=2500`, every message relayed, and every layout saved. The table of transfers begins with 100,000 rows.
A feed runs beside statements, rollbacks, compactions, new definitions of a stored function, expiry and backups. Named nights have a chain of four queries, and lone clients send joins, graph functions and a sweep.
DuckDB replays the writes and gives every answer, with recursive queries for the graph.

| Record | Seed | Machines | Requests | Faults | Held at the same time as another | In an episode of several | Results compared |
|---|--:|---|--:|--:|--:|--:|--:|
| First, wiped and restored at its end | 188 | 6, in three racks | 717 | 140 | 26 | 133 | 314 |
| Second | 189 | 4 | 206 | 25 | 4 | 23 | 68 |

An episode lasts until the cluster is whole and answers again. **Most faults were brief ones, of 1 to 4 s, that struck while the cluster recovered from another.** Six more missed their aim.
Both clusters shared six cores with each other and with the whole suite, so they had the suite's options: only the JVM's quick compiler, and no warm-up of the gateways.
Seed 188 was chosen for dealing the new faults first. The second record was begun because three of them had missed in the first.

| Faults | |
|---|---|
| Executors | 44 killed and 26 paused; 1 killed in a merge, 1 in a search of the graph, and 1 as it read a saved shard, after its gateway's death |
| Daemons | 23 paused and 4 killed |
| Machines | 18 paused, 18 cut off, 19 losing packets, 1 restarted, 1 without power, 1 wiped |
| Racks | 1 killed, 1 wiped |
| The active gateway killed | 1 in a chained night, 1 in a compaction, 1 with old saved shards put back, 2 with damaged ones |

The old shards were read. **Nothing shows that the damaged ones were:** none was opened within the 45 s for which the fault looks. In a trial, 7 were read, and every answer was right.

## The checker first

`faults/run plant` makes 74 mistakes, each in its own copy of a real record. The check that is named for it must then find more than it does in the record itself. **It rejected all 74 in the first record.**
Before that record was made, each had been rejected in one of two trial records. Two were accepted there at first, and proved to be no mistakes:
two loads had raced, and a rollback had made two nights' results equal. They are now planted by version and by rows.

One gap was found by reading: a night's result that vanished after it was published went unnoticed. `what_a_night_has_published_stays` closes it.

## What broke

- **P24:** `CALL lay_out()` failed twice with `[FAILED] The layout could not be built`, when executors were lost during its building. That code does not say to try again.
  Both met several faults. It was found by reading the failures, since the checker holds only queries to P24. It is the known issue `lay-out-fails-without-code`.
- **P39, and so P19:** one lone query failed with `SLACK_EXHAUSTED` when two executors died within seconds. So did one run in a night, which ran it again. P28 grants that and P39 does not, and the checker excuses it.

The checker's first verdict on the first record had six findings against P33, all false. With magnified tables, a `NOT IN` is split into two anti joins by design, where the check expected one.
It now expects exactly two on a magnified cluster, and one elsewhere as before. A second reader found that as strict, and found the split in `ScreensByKey`. With it, both records pass all 50 checks.

The rows shuffled were at most 1.38 times the estimate. Only 22 queries met the loss of one worker alone, and none of them failed. Five of 13 named nights were taken over.
The slowest query took 206 s, and the slowest recovery 172 s.

## Each promise

| Verdict | Rows | Promises |
|---|--:|---|
| **Broke** | 3 | P19, P24, P39 |
| Held | 35 | P1, P4, P5, P7, P9, P10, P15 to P17, P22, P23, P25, P27 to P29, P33 to P38, P41 to P43, P47, P49, P58, P80 to P82, G4, K1, K2, L1, L2 |
| Held, but only a part of the row was checked | 39 | P3, P6, P11, P13, P20, P30, P31, P50, P51, P84, P94, P102, P105, P109, P110, P119, P128, P129, P129a, P129b, P129c, F1, F2, G1, G3, G5, R1 to R6, N26, N35, N36, N49, N56, N63, N73 |
| Its fault or setting was present and nothing went wrong, but nothing shows that the engine took that path | 12 | P65, P89 to P93, P100, P116, P118, P126, W1, W2 |
| Not exercised | 159 | P2, P8, P12, P14, P18, P21, P26, P32, P40, P44 to P46, P48, P52 to P57, P59 to P64, P66 to P79, P83, P85 to P88, P95 to P99, P101, P103, P104, P106 to P108, P111 to P115, P117, P120 to P125, P127, D1, D2, G2, K3 to K6, W3, N1 to N25, N27 to N34, N37 to N48, N50 to N55, N57 to N62, N64 to N72, N74 to N90 |

## Other runs

Two trials on earlier commits of the same day had 17 and 97 faults, and no loss or wrong answer. They also had two pauses in a search of the graph, and a rack that was cut off.

`faults/run strike --seed 5` ran once at `04033450`, with the default JVM options: 37 faults and 520 exact results. **It failed `nothing_hangs`.**
A lone `regions` with cells of 256 KiB had no reply in 240 s, and nor had a night in 480 s, whose last query was the same. That is the known issue `cramped-query-had-no-reply`.
The tester had put other work on the run's six cores, first the self-test and then a second cluster. The same query ended in 193 s later in that run, and takes 47 s of CPU embedded, against 20 s with enough memory.
So a lack of CPU is the likely cause, but it is not proved, and the run was not repeated.
`SLACK_EXHAUSTED` came twice, each time after three faults or more, and never after the loss of one worker.
