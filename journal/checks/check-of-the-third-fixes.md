# The check of the third fixes after the audit

A reader who wrote none of the fixes held the clients' records against [the list of promises](../../faults/PROMISES.md). In 16 faults and 612 results, no load was lost,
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
   With [its fix](../bugs/kept-cell-unreadable.md), at `e4d8289`, all 6 tries gave the right answer.
4. **Promise 4 as it is worded (P27, P30), known.** Twenty results passed 1.5 times their first estimate, by up to 243 times. In `stored` and `damaged`, 61 did so with the rows that Spark moves,
   and one moved a layout's rows untold. Those two runs therefore ended with exit code 1.

## What was not exercised

- Not at all: P6, P8 to P10, P14, P21, P26, P32, P44, P45, P48, P50 to P54, P56, P57, P59, P60 and P64. The secure run sent only an operator's requests.
- In part: no disk was old, empty or full (P1, P7, P38, P61), no load lost its reply (P3), and nothing expired (P4). Nobody looked for a crashed load's files (P11), damaged a replica (P12) or the client's disk (P13),
  drew by chance (P18), resumed a night (P20), asked `explain` (P31), cancelled a reduced query (P46), restarted all machines in turn (P55) or lost a gateway in a large upload (P62).
- The hang and the killed gateway that the check before this one found after a long cut (P35, P43) were not tried again.

## The check repeated at `6eec9e8e`

This commit has one first estimate for a query, a figure for a layout, checked scratch files, and the fixes for cut-off gateways and restores. In 6 faults and 228 results,
no load was lost, no result was wrong or partial, no request hung, and no estimate was passed. **That is very little evidence.** The computer had four to six times as much
work as cores, so a cluster of four machines took up to three minutes to start, and a recovery about one. Each run had a limit of 100 to 150 s with `--seconds`, but for the first, and a first load of 100,000 transfers.

| Run | Seed | Faults | Loads acknowledged | Results compared |
|---|--:|---|--:|--:|
| `strike --secure`, for 300 s | 62001 | None. **It failed to start** | 0 | 0 |
| `stored` | 62002 | 1: three executors killed in turn | 4 | 66 |
| `layered` | 62003 | 1: a frozen machine | 4 | 67 |
| `awkward`, with other `--kinds` | 62004 | 2: a load's lost reply, and deleted shuffle files | 9 | 53 |
| `strike --secure`, with the faults of disks only | 62005 | 2: an old disk, and an empty one, each at a gateway | 4 | 42 |

In the first run `cluster format` had not ended after 240 s, and the gateways were still warming up. The logs suggest slowness rather than a hang, but do not prove it. It was not run again, so
no secure strike with every kind of fault has passed yet. The other four passed all 36 checks, with none uncounted. Of the results, 56 were a night's copies of others.
All 24 failures that the checker excused were read. Each request, or run of a night's query, had lost its gateway or found it down. No second checker compared these results.

### How close the first estimate is

The first estimate divided by the rows shuffled, in the `layered` run, without the copies:

| | Results | Least | Median | Most |
|---|--:|--:|--:|--:|
| All | 35 | 1.33 | 2.0 | 185,761 |
| A sum of blocks | 23 | 1.33 | 1.33 | 2.5 |
| A bound | 12 | 1.34 | 352 | 185,761 |
| All, counting the rows that Spark moves too | 35 | 1.27 | 1.33 | 65,886 |

So a bound keeps the promise, but says little about the cost. A layout's figure was twice the rows that it moved, in all 8 buildings.

### Is the checker as strict as at `d30d9f4`?

It is stricter in that the first estimate is no longer expected to fail, a total must be printed first and once, and a layout's rows count in CI.
At `6eec9e8e` it was **less strict** in three ways. Each was shown by a forged record that the older checker rejects and that one accepts.

1. It took `is_bound` on the engine's word, so a plain join of one block could give 10^15 as its estimate.
2. A query with a bound could show a stock client the phase `joining` without any block's estimate.
3. It added `most_rows_after_joins` from the last report to the estimate, and did not check that this had been told first.

The runs did not lean on these: no status showed rows moving without a block, no result needed `most_rows_after_joins`, and no plain ring or chain had a bound.
Since `178889e6` the checker rejects all three forgeries, though it holds the third figure only to what a stock client was told. A fourth gap, a night's query that was held only to its bound,
was closed in `14bbbdb2`. The four records pass that newer checker but for the third figure, which the older clients did not record. So no run has yet tried that comparison.

### What was not exercised

- No disk was full, no gateway was cut off, no power was lost, and no bit was flipped. So the fixes for cut-off gateways and for damaged scratch files were **not** tried, and nor was a restore under running gateways.
- Not at all: P2, P6, P8 to P10, P13, P21, P26, P32, P37, P40, P44 to P46, P48, P50 to P55, P57, P59 and P61 to P64. No layout was lost in a pass or in the round (P17), and no night was resumed (P20).
