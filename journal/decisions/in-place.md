# Leaving rows where they lie

## The problem

On an independently written night, queries that look a value up in a small table shuffled 83% of all rows. And a sixth of the layered night has no ring at all:
fan-in, fan-out, velocity and structuring group some 8 million payments by an account, which Spark did by a shuffle of its own. Half of DuckDB's time leaves
about 5 core-seconds for such a query at scale 24.

All times are CPU seconds of the whole process at scale 24, without the compiler's threads, on 4 cores of a computer with several times too much to do. Each is one run.

## The largest input stays

| Option | |
|---|---|
| A grid whose cells are the large input's splits | Needs a survey of that input, and Spark cannot see through our operator to prune partitions or to stop at a LIMIT |
| **Spark's broadcast hash joins, between two marks of ours** | Keeps all that, the generated loop and the input's partitioning. We add only the estimate and the ledger |

Only the second was built. The choice uses sizes that are known without reading a row: a snapshot's count. (A reduction's served too, until that was [withdrawn](../bugs/staying-input-moves.md).) The others together must have a quarter of the
large input's rows at most, and their copies half. They must hang from it as a tree, and one that is compared by a range must be tiny, since a hash join tries all rows of a key.

The estimate could have been the tables' own counts, which costs nothing. But a file has no count, and a filter makes one far too high, so one job counts the small inputs first.
Gathering them on the driver is counted as a copy. That is true, and it also leaves room for one replaced executor on a cluster of any size.

| 24 million payments, no layout | Rows shuffled, grid | In place | CPU, grid | In place |
|---|--:|--:|--:|--:|
| Joined to 1,021 rates, and tested | 24,080,655 | 1,021 | 21.4 | 16.9 |
| Joined to corridors, 1.2 million wallets and their customers, and added up | 27,117,185 | 2,115,864 | 30.5 | 46.7 |

**We had guessed that copying is also cheaper in time.** With a million rows in a hash table it is not: each probe misses the cache, where a cell's indexes are partitioned, and the
grid adds its sums up as words. On one computer that plan is a loss of a half. We keep it because it moves a thirteenth of the rows; on a real network it has not been timed.

**Lookups inside a ring's hops stay in the grid.** Joining them to each hop first would be a second round, would stop the hops from being folded, and would evaluate
decimal arithmetic on every row that the grid evaluates only on candidate tuples. That is reasoned, not measured.

## Groups in place

Survivors are read in the copy that serves most of the groupings above their scan, and the scan says so by a partitioning of its own. Claiming Spark's hash partitioning would have been
less code, and a wrong answer as soon as Spark paired it with a shuffle. A heavy key's rows go to one task, which is what Spark does for a window, but more than it moves for a sum.
With no exchange between them, Spark's partial and final aggregates are fused into one.

That alone does not reach the target. Over 7.9 million rows:

| | Ours | DuckDB |
|---|--:|--:|
| Six aggregates for each pair of accounts | 10.5 | 4.8 |
| A sum and a distinct count for each account and day | 13.2 | 6.4 |
| `lag` over each account | 8.2 | 4.2 |

A third of the first is sums whose type is wider than a word, and a sixth is misses in the hash table. Reading the shards is under a tenth. Smaller partitions, and
using the order that a key's rows already have, were not tried.

## Quorums

So the gain has to come from rows that Spark never sees. These queries ask for groups of at least so many rows, and a shard has each key's rows side by side. It counts them, by the
calendar day or within a window's frame, and drops those that have too little company. Links then thin the side tables by what is left.

- A join may repeat a row, so a floor on `count(*)` is divided by the most partners that a row can have. One small job finds that for each table, key and period.
  A distinct count of the scan's own columns needs no such care.
- A window's count keeps whole keys, and so does a time that is the least of a group below.
- Where a time zone's offset changes, a day is taken to be any stretch of 60 hours, which keeps more rows.

Over 31 such queries with layers, the median took 1.4 s against DuckDB's 5.9, and all took 101 s against 298. The layout is not in that. Every answer matched.

Four took over 5 s. Three of them join each payment to its receiver's count of receipts, which needs whole groups by the other key; the worst took 26 s against DuckDB's 19.
Before periods were understood, three fees for each corridor turned a floor of 5 into one of 2, and such a query took 25 s where it now takes 2.
A floor on a sum is not used, and nor is a join of two inputs that already lie in the same shards.
