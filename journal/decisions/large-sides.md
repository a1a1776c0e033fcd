# Sides that are too large to copy, and stages that are too large to lay out

**The problem.** The `cards` night was unfinished after 100 s at scale 24 ([unseen-nights.md](../measurements/unseen-nights.md#what-is-left)). We timed each of its queries at scale 8 in a heap of 10 GB,
and 54 new ones over a schema of mobile money with 3 million rows in its largest tables. Those are called t and u below, and are not kept. Most cliffs began where a side
outgrew the hundredth of the heap that a copy may take. So a query that is quick at one scale is slow at the next.

Figures are CPU seconds from async-profiler without the JIT compiler's, one query at a time on 4 cores of a computer with five times too much to do. Each is one run, and mostly a query's first.
The builds differ in other changes too.

| Cause | Cure | Query | Before | After | DuckDB |
|---|---|---|--:|--:|--:|
| `NOT IN` with a list of 1.7 million | `ScreensByKey`. Before is `KeyChoice` alone | c13 | 6.3 | 0.8 | 0.25 |
| `NOT EXISTS` on either end of a call | The same | t04 | 12.6 | 2.9 | |
| | | t08 | 14.1 | 6.0 | |
| A left join on `OR`, with 3 million rows on the right | `KeyChoice` | t03 | | 1.8 | |
| An inner join on `OR` whose sides both have later joins | It asks whether those joins really tie the sides | t24 | | 0.7 | 64 |
| The same between two readers of a stage, which had no size | The size of the stage's tables | u02 | 9.8 | 1.8* | 2.6 |
| Keys that are tuples | Their fields | k17 | 5.6 | 1.5 | 0.7 |
| A stage of 3 to 4 million rows was laid out for one join | It stays in place | k08 | 9.5 | 5.2 | 1.7 |
| | | t17 | 5.8 | 2.5 | 0.7 |
| | | t18 | 5.6 | 1.6 | 1.6 |
| A grouping was computed for each hop of a ring | A stage | Marketplace 39 | 14.4 | 3.0* | 1.6 |
| | | Marketplace 10 | 7.3 | 4.4* | 1.1 |
| | | Marketplace 5 | 3.0 | 2.9* | 0.5 |
| | | u13 | 4.0 | 1.3* | 0.3 |
| A hardly thinned chain went back to files with strings | Strings weigh more | r20 | 8.1 | 7.1 | 2.2 |
| Null-safe joins were exchanged | They meet in the shards | c16 | 1.2 | 1.2 | 0.3 |

A figure with * is of a second run. A large copy's table no longer depends on a task's share of the memory; that was reasoned, and not timed.

**The night as a whole.** We ran the 61 open queries at scale 8 with `-XX:ActiveProcessorCount=32` and 10 GB, which has the proportions of scale 24 in 29 GB. After these cures it took 404 CPU seconds:
86 in the JIT compiler, 48 in the collector, 48 in reading files and building layouts, and 3 in spilling. Singly the queries take 155. So much of "twice the CPU time" is what single timings leave out.
About 65 s remain, which we put down to eight times as many tasks.

**A wrong guess.** Two held-out queries seemed to take 66 and 70 s, one in each of two runs. Each had come first in its night, and was charged for the layout.

## A choice of keys

| Option | |
|---|---|
| Copy the large side in any case | Its table does not fit, so every task spills all of it |
| An outer join as an inner join, united with an anti join | Reasoned. It reads the left side twice, which is often a ring |
| Number the left rows, and group the alternatives by that number | Reasoned. The numbers differ when a task runs again |
| **Repeat each row for each alternative, and count its partners by a window over the condition's columns** | Built: `KeyChoice`. It serves every kind of join, and reads each side once |
| **For `EXISTS` and `NOT IN`, one join for each alternative** | Built: `ScreensByKey`. It comes before the reduction, so each reading is thinned and has its own copy |

We built `KeyChoice` first, and thought that it would do for all. It is linear, but t04 and t08 took 13 and 14 s, and c13's "or the value is null" sent the whole list to one task.

## Stages

| For a large stage that is joined once | |
|---|---|
| Lay it out, as before | Over half of k08's time went to that |
| Compute it for each reader | Reasoned. It does not serve a `row_number()`, whose readers must agree, and it loses where a `HAVING` leaves few rows |
| **Decide once its rows are counted, and keep the partitions in which it was computed** | Built. A join by the stage's own key then moves nothing |

The first version failed every query that read nothing but such a stage, since it looked for a covering query of no atoms. Another person's fuzzing found that.

A filter on several columns, such as `amount > 2 * previous`, now enters a stage if every reader has it. Two stages of the large night below had 31 and 47 million rows, of which their readers kept 17 and 21. The gain was not timed.

In t17, the readers' witnesses ran semi-joins over the whole table and removed nothing. A stage that passes only keys
now has witnesses only if one of them has a filter of its own, or is a short list.

## Stages on a cluster

A layered night of 500 queries at scale 96 on eight machines had 257 done after 208 s, and ended after 549 s. In 10 of its queries, a lookup of a small table stayed one of Spark's broadcasts,
so their stages read Parquet and were not thinned. One moved 132 million rows, and 0.6 million on one machine at scale 12. Blocks [stay multiway on a cluster](vector-joins.md#why-blocks-stay-multiway-on-a-cluster) for the sake of an
exact estimate, but a query with a stage has only a bound. So `a74f99fd` let its blocks be probes.

**That is not in the product.** Its answers were right, also under kills, but `faults/run layered` failed: a block of probes reports no rows of its own, and each block on a cluster must have its own estimate and count,
even where the whole query has a bound. It needs the ledger that vector-joins.md describes. It was never timed on real machines.

We first took that night's tail for stages that had found no room. Only 4 had.

## What is left

- On those eight machines, some stages took 5 to 7 GB each as tables, beside their stored rows, and the disks filled. [A gate](probes-on-clusters.md#the-gate-for-stages) now limits them, and blocks are probes on clusters too.
- A semi or anti join always builds its right side, although the left may be far smaller.
- A subquery that counts the rows below each value lists every pair (t25: 57 s for 15,000 rows), and `array_contains` is no key (u03: 9.5 s).
- Eight of the 91 queries are still over 3 times DuckDB's time plus 1 s in their first runs. Five are held out, and were not read: r15, k03, r24, r18 and r03, at 3 to 10 s.
