# Computed inputs as temporary tables

Stages were [withdrawn](../measurements/withdrawals.md) later, and [built anew](stages.md). What this says of a `LIMIT`, of `VALUES` and of the layout still holds.

## The problem

The [reduction of a whole plan](layered-sql.md) lets only keys through a `GROUP BY`. In one layered query in eight, a join compares a group's `min`, `max` or `sum`: every hop
of a ring reads one aggregate of pairs, or each frontier of a trace is an aggregate that bounds the next hop. Keys alone thin little. A trace of five hops at scale 24 kept all
206 million rows of its scans, and Spark computed its first frontier three times. A `LIMIT` or a list of `VALUES` under a join thinned nothing at all.

## A table of the layout

Such rows are stored, and laid out with the layout's shards and hash. Their readers are then ordinary atoms, and the reducer needed no new operation. A reduction is handed the layout with
its query's tables appended, so nothing else ever sees them.

The rows are stored on two executors first. Computing them again after a loss would be cheaper in a calm run, but it needs tasks, and the tasks that wait for the table may hold every slot.
A `LIMIT` or a floating sum might also come out differently, and the survivors must not change once the estimate is out.

## Where the plan is cut

Spark inlines a WITH, and then filters and prunes each copy differently. These ways to find the copies again were reasoned about, and only the last was built.

| Option | |
|---|---|
| Fence the WITH off before the optimiser runs | That changes the plans of queries that never meet a layout, and is how [earlier defects](meeting-spark.md) came about |
| Fuse the optimised copies, with compensating filters | Inferred filters and semi-joins lie deep in each copy, across unions and blocks. Every case is a new way to a wrong answer |
| **When the query is about to run over a layout, cut its analysed plan and optimise the pieces** | The optimised plan is untouched, so there is always a query as written to go back to. It costs a second optimisation |

The cut is at the aggregate, so a view or a DataFrame that is read twice is found as a WITH is. A sort above it stays with its reader. A query that draws random values is not cut, and the clock is read once before cutting.

**Errors.** A stage computes groups that no reader wants, so after an error in one the query runs as it was written. A filter that can fail on a group's values may have relied on a test of its keys, which Spark makes
first, and such an aggregate is not cut out. Since a stage may fail, it can also add decimals as longs, and store a wide sum in a word. Without that no bound could read the sum.

**Selective readers.** A ring that starts from a watchlist needs few of the pairs. Before the first stage that reads over 2% of the largest table, we therefore reduce the whole plan by its keys, and
take that plan if it leaves under half of what the stage would read. It won for four of the five queries over pairs below. Where it lost, it wasted from 0.3 to 5 s of CPU time.

## Measured

CPU seconds of the whole process, cold, one query at a time on four cores of a busy machine, one run each. All answers equal DuckDB's. The queries are those of the layered night (seed 43) that compare an aggregate.

| | Whole plan only | With stages | DuckDB |
|---|---|---|---|
| All 25 at scale 2, with the start and the layout | 396 | 217 | |
| Rows that their joins shuffled | 62 million | 14 million | |
| The first 10 at scale 24, after the layout | about 430 | about 145 | 68 |
| Rows that their joins shuffled | 149 million | 13 million | |
| The slowest two, traces that start anywhere | 158 and 154 | 37 and 44 | 9 and 17 |

In one process, a table of a few hundred rows is laid out in 4 to 14 ms, and a large one for about 1 µs of CPU time a row. On a cluster the driver sends each member one message to add it and one to drop it; that was not timed.

## Wrong guesses

- The reducer took a frontier for a side table, since it is so much smaller than the payments, and would not apply one that has most of the keys. A table that bounds its neighbour from both sides is now always revised with it.
  The second stage of one trace fell from 55 s to 5 s.
- We thought a stage's unread columns harmless. But the layout is designed from optimised plans and lacks them, so the stage read Parquet and shuffled. With only the needed columns, a chain over pairs fell from 22 s to 11 s.

## What is left

- Spark's aggregate for a large first stage is most of what remains, and is why these queries still take twice DuckDB's CPU time.
- Stages are not shared between queries. In a night of 2,000, 412 queries have one, and only 3 of those begin with the same text as another.
- A large opaque input, such as a full join, is not laid out. Nor is an aggregate that only a subquery's condition compares.
