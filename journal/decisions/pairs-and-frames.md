# Cliffs in pairs and frames

One query held an unseen night up: two hops through a busy site, still running on one core after 400 s. We mended its cause, and then wrote 19 queries
over a million payments, of which 3% leave one account and 3% reach it. Nine of them ran into a limit of 15 s. Each had a cause of its own.

All runs are single, on 4 cores of a computer with two to four times more work than cores. Ours are seconds of wall time within a night, one query at a time, and DuckDB's are CPU seconds.
So trust only the large ratios. Each query meets one change, which makes its row that change's gain by itself. Every answer that DuckDB gave in time agrees with ours.

| Query | Change | Before | After | DuckDB's CPU |
|---|---|--:|--:|--:|
| Two hops with a looked-up weight, 4 million rows | A join knows the bounds of conditions that wait | Over 120 | 10.6 | Over 59 |
| A left join to 100,000 ranges, of which the first is wide | The sieve | Over 15 | 2.5 | 5.8 |
| A left join by a loose band of amounts, then a tight one of time | The sieve | Over 15 | 1.4 | 2.7 |
| `NOT EXISTS` with `abs(a.score - b.score) < 0.01` on doubles | Loose bounds of any weighted sum | Over 15 | 0.6 | 12.6 |
| Those ranges, left joined to the payments | A kept broadcast side, and the sieve | Over 15 | 4.6 | 5.8 |
| A left join through the hub, with no bound | Idle cores | 12.3 | 8.1 | 15.7 |
| A 30-day sum beside a `size(collect_set(...))` | Counted sets | Over 15 | 0.7 | 1.6 |
| Distinct payees in 30 days | Counted sets | Over 15 | 0.6 | 1.1 |
| A 30-day average and deviation of doubles | Blocks of a long frame | 1.3 | 0.8 | 0.5 |
| A 2-day median | A sliding percentile | Over 15 | 3.7 | 1.4 |
| `through` for rings of 2 to 16, in 2,000 rows | One block for a long ring | Over 3 times a filter's time | 22.9, against 17.1 | |

Outside a night, with the JVM's start-up in the figure, the 30-day sum now takes 6 s, and a `NOT IN` of two columns 8 to 11 s. DuckDB had not ended those `NOT IN`s after 45 s of CPU time.

## Conditions that wait

We first guessed that the band's index had picked the wrong column. A stack showed a join with no condition at all. In a block of probes, a condition that can fail waits for all those written before it,
since one may be its guard. The filter on the looked-up weight came first and needed a later lookup, so the time band waited behind it, and the busy join listed every pair of the key.

| Option | Verdict |
|---|---|
| Do the lookups first | Not built. The second hop's lookup cannot come before the join that brings that hop |
| Test a condition early if it looks harmless | Not built. `b.n <= a.n + 5` can overflow, so integer bands would still wait |
| **Tell the join the condition, without testing it** (`LaterTest`) | Kept. A bound never raises an error, and the condition is still tested where it was |

## The sieve

A key's rows have one order, and a binary search in it is tight only for bounds that rise with that order. A tree of maxima over the same order would mend the wide range, but not the wrong column.
An order for each column would mend the wrong column, but not the wide range. A k-d tree over all the bounds' scores mends both, so we built only that (`BandTree`).
It is built for a key when a sample of eight shows that a long stretch is loose, and a search gives up when it has read as much as a scan would. Its finds are sorted back into the table's order, so no result changes its order.

## Idle cores, and machines

A probe that has spent half a second on pairs hands pieces of its input to idle cores (`ParallelProbe`). The other threads never block, and results come in the input's order. Only the testing of pairs is shared,
so a join whose pairs mostly pass is still bound by the operators above it. As for [grids](idle-cores.md), a core counts as idle if nothing is joining on it. The busy computer hid most of this gain, which wants a quiet run.

A running task cannot move to other machines without shipping rows that the estimate has not counted. So that choice is made beforehand, from the forecast of paths (`SurvivorPlacement`): a block with very many pairs gets a grid on a cluster.
A single cell is refused where a keyless input or a slow condition multiplies its work. We did not give the single cell idle cores, since cutting it into parts costs every small join its merging. These two rules have not been timed.

## Frames

Spark adds each sliding frame up afresh. We had copied that for doubles, to round as Spark does. That costs little at 30,000 rows for a key, but it is quadratic, and a merchant has millions. Frames of over 1,024 rows now use two stacks of blocks.
Subtracting the leaving value was rejected, since one huge value would spoil every later frame.

## What is left

- An outer, semi or anti join keeps a busy key on one executor's cores.
- A correlated aggregate under an inequality, such as the latest earlier payment, lists all its pairs: 14.9 s against DuckDB's 8.9. So does a count of pairs, at 7.0 against 3.6.
- An `OR` between a key and a band has no index, and DuckDB tests every pair too.
- `approx_count_distinct` and lists over a sliding frame are Spark's, and quadratic. So is a counted set if an exchange lies between its window and its `size`.
