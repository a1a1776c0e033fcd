# Joins as vector operators

Spark's joins test every pair of rows that share a key, so a lookup in ranges or a window of time is quadratic in a heavy key's rows.
`core/vector/join` joins by hash, and narrows each key's rows by binary search. The first three choices were reasoned, and not timed by themselves.

**A bound is only a hint.** The whole condition is still tested on the pairs that are left. A bound's expression may fail on a row that the
condition would never reach, and such a batch is simply not narrowed.

**Search running extremes, not values.** Sorting by the bounded value serves one column, and a range has two ends. Instead a key's rows are ordered by
one plain column, and each bound keeps its running greatest or least value. That is right in any order, and tight when the value rises with the column.
For 3,000 lookups in 3,000 ranges with no key, 3,000 pairs are tested of 9 million. One long early range spoils the search for all later rows, which an
interval tree would not.

**The order does not depend on spilling,** since a lost task must give the same rows again. A spilled join numbers its rows and merges its parts'
results by those numbers. The price is that its whole result is written to disk once. A part that holds over 90% of its parent's build rows is not
split again, but joined a tableful at a time.

`HashJoinTest` compares all eight kinds with a nested loop, in memory and with no memory.

## Where a join's sides meet

**The problem.** A fact with its dimensions was either not reduced, and read Parquet through Spark's broadcast joins, or was gathered into one cell or packed into a grid. Outer,
semi and anti joins shuffled both sides, although the layout had both by that key.

| Option | |
|---|---|
| Leave it to Spark's planner, and translate what it picks | It cannot know that reading another copy costs only a bitmap. Its broadcast makes rows of the columns, hashes them on the driver, and we then make columns again |
| Decide in a physical rule | The copy must be chosen before the reduction, when there is no physical plan |
| **Choose copies before the reduction, by table sizes, and methods after it, by counts. Keep the method in the join's hint** | Built. A hint lasts through adaptive planning, and Spark still adds an exchange wherever our belief about the rows' places is wrong, so a mistake costs only time |

All figures are warm CPU time over DuckDB's, from `bench/run race --scale 2 --runs 0`, on 4 cores of a computer with three or four times too much to do. Each is one run, and half of
our time in them is the JIT compiler or was not sampled. **The builds differ in other changes too, so these are no gains of the joins alone.**

| | `0206446c` | With probes, stages and vector pipelines | With the cures below | The same on a quieter computer |
|---|--:|--:|--:|--:|
| Layered, 50 queries | 12.1 | 2.8 | | 1.9 |
| Marketplace | 4.0 | 2.4 | | 2.0 |
| Airline, written for this work | | 5.1 | 2.5 | 1.7 |

So the aim of DuckDB's cost or less is missed at this size. Of the airline's 25 queries, 6 meet it.

**The placing of joins by itself,** in one build with `stayRows=0` and then without, one run each: the airline night went from 2.6 to 1.7. A cold varied night of 99 queries over 3 million transfers took 76 and
71 CPU seconds, which is within the noise.

| What the airline night showed | Cure | CPU seconds before | After | DuckDB |
|---|---|--:|--:|--:|
| Two million survivors of a star fitted one task, so they were gathered into a single cell | Rows that the operators can take in place are gathered only up to 20,000 for each task that this saves | | | |
| `max(t)` of earlier rows, as a correlated subquery: Spark moves the equality above the aggregate, and joins by the inequality alone | `KeepKeysOfCorrelations` | 58, of wall time | 2.5 | 0.3 |
| A join on `a = b OR c = d` tested every pair | `KeyDisjunctions` | 15.3 | 0.4 | 1.5 |
| Spark's recursion optimises, shuffles and counts each level, and computes a small one twice | `RecursionExec` | 6.0 and 6.4 | 2.6 and 2.5 | 0.03 and 0.2 |

A recursion still scans its table at each level. Reducing each level, with its rows as a temporary table, would touch only their partners, but costs passes; it was not tried.

**Wrong guesses.** Making every plan of a batch read the layout also made the layout's own scans do so, without end; a plan that only picks rows and columns now reads its files. Calling a table
with up to 16 rows for a key a lookup turned a sparse ring into probes; the 16 is now for the whole block, and only unique keys may close a cycle. We also expected a ring over a computed hop to gain by reading its
tables, so that a grid could fold them, but its hop was then reduced a second time and its files were counted for the bound.

## Why blocks stay multiway on a cluster

They [no longer do](probes-on-clusters.md). This was the reason.

The fault tests ask that a join of plain tables has an exact estimate, and that each block's ledger counts rows. A block of probes failed both. It may move nothing, yet a task that runs away from its shard,
as after a loss, fetches the shard's survivors. So its estimate can only be a bound. We kept the promise: `ProbeOrder.isAllowedIn` is false on a cluster.

**What clusters lose.** A night's star at the top of a query reads its files and uses Spark's broadcasts. Under another join, or with a large dimension, it pays for a cell or a grid. Outer, semi and anti joins and recursions
still run in place. On one machine, a large block of plain tables has a bound where it had an exact estimate, and moves fewer rows.

**To get it back,** give the block a ledger of its own, which is charged for each input's rows once as they reach a task, local or not, as a grid's cells are, and for each copy. That sum is known from the survivors' counts.
`ShuffleBound` must then take the block as estimated, and `CountOtherRows` must leave its exchange out.

## Not built

- Facts kept for the night. Only a conjunct's verdicts are cached, as before, and the driver keeps the small tables. A row's partner and a computed key are found again by each query. [Repeated keys](repeated-keys.md) have since been kept.
  A ring whose hop looks its keys up is therefore not thinned by its bounds, and is the marketplace's worst query.
- Weighing each semi-join against the operators' cost. Semi-joins were 37% of the marketplace's sampled time, nearly all for rings, and 4% of the airline's.
- Lookups inside a block that stays multiway. They remain atoms.
