# The check of the third fixes after the audit

A reader who wrote none of the fixes held the clients' records against [the list of promises](../faults/PROMISES.md). In 16 faults and 612 results, no load was lost,
no result was wrong or partial, and no request hung. **Damaged scratch files, which the harness does not deal, gave wrong answers with exit code 0.**

The commit tested is `d30d9f4`, so the runs have none of the fixes that came after it. Each had four local machines on six cores of a computer with about four times as much
work as cores. All were cut short with `--seconds`, so this check is much thinner than [the one before](check-of-the-second-fixes.md). The first load had 100,000 transfers.

| Run | Seed | Faults | Loads acknowledged | Results compared |
|---|--:|---|--:|--:|
| `strike --secure` | 61001 | 8: a restart, a loss of power, a killed DataNode, ZooKeeper, executor and machine, packet loss, and a machine cut off | 20 | 143 |
| `stored` | 61002 | 4: one of each kind | 6 | 187 |
| `cold` | 61003 | 1: a lagging disk, no power anywhere, and a late coordinator | 8 | 46 |
| `failovers` | 61004 | 1: a gateway died in a download. A `lose_reply` missed, and is not counted | 12 | 67 |
| `damaged` | 61005 | 2: wrong bytes in a layout's files, and, as a fault of this check's own, those files cut to half | 6 | 169 |

Of the results, 182 were a night's copies of others. `cancellation --short`, with seed 61006, passed its 4 cases.

A second checker, which shares only the queries' texts with the harness, worked out the versions and compared every result again. It agreed, and it rejected a record in which one row had been
replaced. Every failure that the harness excused was read. Each request had lost its gateway, or found none running.

## What was broken

The first three were shown by scripts that damaged one machine's files under `./hypercube query`, on three machines. Each query was right without the damage.

1. **Stored and cached rows had no checksum and no length (P12, P16, P22, P23), new.** The input of a shuffle whose key is a sum of doubles is stored in files. One flipped bit in each changed the answer
   in 2 tries of 3, and the third ended with `FAILED`. Files that were cut to half lost a sixth of the rows, in 3 of 3. In the embedded engine, flipped bits in a join's spilled input changed the answer in 3 of 3.
2. **A truncated file of Spark's own shuffle lost rows in silence (P12, P16, P22, P23), new.** A join with a `GROUP BY` counted none of its 1,500,000 rows once, and 1,377,338 once, in 6 tries.
   A flipped bit in a shuffle's index changed nothing, in 3 tries in the embedded engine.
3. **One flipped bit in a cell's file failed the query with `FAILED` (P24, P38, P39), new,** in 4 tries of 9. Every attempt read the same file again.
   With [its fix](bug-kept-cell-unreadable.md), at `e4d8289`, all 6 tries gave the right answer.
4. **Promise 4 as it is worded (P27, P30), known.** Twenty results passed 1.5 times their first estimate, by up to 243 times. In `stored` and `damaged`, 61 did so with the rows that Spark moves,
   and one moved a layout's rows untold. Those two runs therefore ended with exit code 1.

## What was not exercised

- Not at all: P6, P8 to P10, P14, P21, P26, P32, P44, P45, P48, P50 to P54, P56, P57, P59, P60 and P64. The secure run sent only an operator's requests.
- In part: no disk was old, empty or full (P1, P7, P38, P61), no load lost its reply (P3), and nothing expired (P4). Nobody looked for a crashed load's files (P11), damaged a replica (P12) or the client's disk (P13),
  drew by chance (P18), resumed a night (P20), asked `explain` (P31), cancelled a reduced query (P46), restarted all machines in turn (P55) or lost a gateway in a large upload (P62).
- The hang and the killed gateway that the check before this one found after a long cut (P35, P43) were not tried again.
