# Bounds from the layout's degrees

## The problem

Where a join reads the output of others, the estimate is a bound. It multiplied the largest degree of each hop, and learnt rows and degrees by scans. In 100 layered queries at scale 2,
86 had a bound, 21 of those were the cap of 10^15, and counting took 78 of the tasks' 282 sampled seconds. The demo told of 907,380,000,000 rows for a result of 25.

## The design

**Degrees are kept by buckets of the key's hash** (`KeyDegrees`): the rows in each, and the largest degree. A join gives each bucket of one side the other side's degree in that bucket, so a hub counts only for the rows that can
meet it. The rows, ordered by their partners, are a step function (`Fanout`). Functions of several joins multiply place by place, which is the worst that any arrangement of the rows can do. `JoinBound` hangs the inputs in a tree from each root
in turn, and takes the least.

| Rows | Their degrees come from |
|---|---|
| A copy of a laid-out table | Its index of keys, read once for the layout, when the first bound asks |
| Up to 250,000 survivors | One more trip through the exchange, for all keys of the query. It is made only if a join's output will move |
| A laid-out table of up to 200,000 rows, by another key or with a period | One exact count for the layout |
| A table that is in no layout | A count, as before, so that `explain` and exact estimates stay as they were |

We chose buckets over degree norms, since norms add up across shards only for the key that a copy is grouped by, and survivors are read in one copy while they join by two keys.

**Keys have several parts.** A lookup by currency and day has a degree of 1, where the better of its columns had 180. A ring's last hop is bounded by its pair of accounts.

**Groups are bounded apart from rows.** A grouping by one input's columns has no more groups than that input has rows, whatever the join makes of it. The same holds for the first row of each partition of a window.

**Only what can happen is counted.** A block falls back to Spark's joins only for an error in a key or a filter, which the layout's extremes mostly rule out. Before, a product between two hops counted too. A join that has been
placed moves one side, or none. `max(day)` of a whole table is a statistic, computed once, so that a query which asks for it is reduced before its estimate.

**The forecast** takes each row to find one partner, and leaves out what moves only after an error or a fault. It is rough.

## What each step gave

The same 100 queries. The ratio is the bound over all the rows that moved, among the queries that had a bound.

| | Median ratio | At the cap |
|---|--:|--:|
| Before, when queries with shared choices were not reduced | 2.6 | 21 |
| Stages, and degrees by bucket | 30 | 17 |
| Placed joins, only the fallbacks that can happen, and totals as statistics | 1.6 | 3 |

The median rose with stages: a query that computes one is told its estimate before its main reduction, and then moves far fewer rows. The last step came together with the placing of joins itself, and we did not
measure its parts apart. After it 68 of the 86 bounds were within 1,000 times, and the forecast was 1.6 times the rows at the median and 22 times at the 90th percentile. Counting by scans had fallen from 78 s to 2.5 s after
the second step, and to no sample after the third. In 600 varied queries, 118 had a bound, the median was 1.0, and none was the cap.

## The caps of the varied night

On 32 machines 26 of 2,000 varied queries were told the cap, and we had put that down to conditions on time. The six that we then read all had a `NOT EXISTS` on one hop. Its rows move first, so the block gets a bound.
Any subquery counted as able to raise an error, which would leave the joins to Spark over whole tables, and that term was the cap. An `EXISTS` or an `IN` over a filtered table is now as harmless as its conditions.
In `BoundsOverALayoutTest` that takes two bounds from 10^15 to 20,031 and 31,832. The night has not been run again at that size.

## What is left

A long ring over a stage is bounded by the stage's rows and its table's degrees, and its output may move for a later join. The equalities alone give such a ring 10^12 tuples or more, so no statistic of keys can do much
better. Only the conditions on time and amount make it small. That is the known issue `bound-ignores-ranges`. The cure is to compute a stage without moving its rows, so that the estimate can wait for the main reduction.
