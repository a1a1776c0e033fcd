# The check of changes, stages and shards

A tester who wrote none of the engine held the clients' records against [the promises](../../faults/PROMISES.md), and added P80 to P100.
Under 45 faults, no load or statement was lost, no result was wrong or partial, and nothing hung. **Two bugs were found beside the checker, and the tester fixed both.**
The aim was 150 faults on the final code. **Only 5 struck a build that has [the fix of followed covers](../bugs/followed-cover-never-ends.md).**
Every daemon was a process on one computer, which had two to six times as much work as cores. Each first load had 100,000 transfers. No run was repeated.

| Commit | Run | Seed | Faults | Acknowledged (statements) | Nights | Results compared | Checks kept, of 38 |
|---|---|--:|---|--:|--:|--:|---|
| `e0106a35`, with the fix of sharing | `overlapping`, 4 machines | 92001 | 4, and 4 that missed | 33 (24) | 8 | 382 | **36** |
| `16fd6b28` | `rolling`, 4 machines | 92002 | 8, and 1 that missed: the leading NameNode frozen and cut off, a lost reply, and a rolling restart that counts as five | 92 (64) | 0 | 67 | 38 |
| `16fd6b28` | `overlapping`, 5 machines, also with `kill_two_executors` and `kill_machine` | 92003 | 28 of 10 kinds, 20 of them in pairs | 83 (60) | 22 | 1,189 | 38 |
| `9d0a4c8c` | `layouts`, 4 machines, with appends and `SINCE VERSION` queries beside it | 92004 | 5, of which 4 killed two executors in turn | 21 (0) | 3 | 446 | **37** |

- In 92003 a second executor died twice while shards were built again, and three times as a successor began to work on shards. A worker left and joined twice.
  103 results met a lost layout in a pass and 30 in the round, and 57 lost a temporary table. No client's request failed, and the rows were at most 1.50 times the estimate.
- In 92002, 12 backups were taken, and the last was restored into wiped disks. Its 15 failed requests were read: each was a stock client's whose gateway was lost.
  `rolling` runs no night, so `overlapping` was written to put statements beside nights.
- **92001 broke two checks,** both over blocks that ran as probes. 118 results counted no rows for a block, and one query showed "joining" after its total estimate but before its block's.
  `f14eddc7` keeps blocks multiway on a cluster, and 92003 kept both checks. The embedded engine still has such blocks.
- **92004 broke `each_block_is_one_counted_round` twice.** Its extra clients were a script outside the harness, which expected three blocks of every `SINCE VERSION 1` query.
  Those two read version 1 itself, where nothing is new and no block is right. All 28 such results were DuckDB's.

## The bugs

- **A worker lost its cores for good** (92001, and older than these changes). It was cut off while the master changed, registered anew, and then answered the late news of the new master.
  Spark counted its executor twice. When that executor was killed, the worker got no other, and the cluster called itself whole. No check saw it: a fault missed because "no successor came".
  `SteadyMaster` now takes that answer only from a worker that it is recovering (`SteadyMasterTest`). The harness still does not ask that every worker gets an executor again.
- **Dropping a table opened it again.** An analyst shared a table, stopped sharing it and dropped it. Others could then read the once shared versions with `VERSION AS OF`.
  They are now closed (`test_own_tables.py`). They open again if a new table of that name is shared.

About 130 other attempts on a secure gateway gave an analyst nothing of another's, and changed no public table. They went by names, the catalog API, views, versions, `since`, `draw`, backups, reports and a night's folders.

## The second reading of changed tests

Every test, scenario and checker that was changed or deleted between `0206446c` and `9d0a4c8c` was read. Five ports of the old gates' tests were weaker, and `c6fa2a9c` made them as strict:
progress by time, a shape that is still running, a finished join that still counts, an analyst's own share and the exit code of a full queue, and the stop of a query that starves a night.

Accepted as they were: the replay of statements in `checker/versions.py` and `loads.py`; the ports for stages; two corrections of the scheduler's simulation; the tolerance of 40 shades for a painted ring; and
`UnstarvedClock`, which is real time for a process that sleeps or spins on cores of its own.

## What was not exercised

`strike`, `stored`, `damaged`, `cold`, `deposed`, `failovers`, `sessions`, `awkward`, `unruly` and `upgrade` were not run, so the last column of P1 to P79 is as it was. No run was secure, lost power or had a runaway.
Only one fault killed two executors at once, and nothing shows that it took both copies of a stage. No fault was aimed at an exchange of column blocks, or struck a `restore`.
With so few rows a covering query ends at once, so these runs would hardly have found the hang of followed covers.
