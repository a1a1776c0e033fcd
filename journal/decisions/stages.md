# Stages, and a root operator that reduces when it runs

## The problem

In a profile of 60 layered queries at scale 2, the worst eleven took 230 of 263 CPU seconds. Most had a `row_number()`, a `lag` or a running sum in a WITH that every hop of a ring reads.
Each copy might break a tie in its own way, so [such a query was not reduced at all](../bugs/night-subquery-chooses-twice.md). The others were traces, whose frontiers Spark computed again for each reader.
The first stages had been [withdrawn](../measurements/withdrawals.md): no reader's filter reached them, they moved rows before any estimate, and they raised errors of their own.

A query was also reduced inside Spark's planner. So asking for a plan ran passes on the cluster, and a query that Spark Connect planned ahead of its execution could compute nothing.

## Making the copies agree

| Option | |
|---|---|
| Break ties by a row's place in its table | A row has another place in each copy of the layout, and none in Spark's scans. It does nothing for a floating sum, and each reader still computes the window |
| Break ties by all the columns that any reader uses | The same, and it keeps columns from being pruned |
| Compute the step whole, ahead of its readers | Linear, but a ring that needs 500 rows pays for all of them. The column "mostly unthinned" below shows that |
| Reduce each copy, and compute the step over the union of their survivors | Needs a new operation on the bitmaps of different copies |
| **Let the readers be witnesses, and look the stage's groups up by their keys** | A window's partitions were already found in that way, and a lookup may already have several sources. The reducer is unchanged |

Only the last was built. A reader of a stage stands in `WitnessRules` for a copy of the stage's plan whose scans are never read. The conditions above it thin those witnesses as if the WITH had been inlined.
The stage's own input is then looked up by the grouping's keys from all the readers at once. A group that nobody needs may come out wrong, and is dropped by its readers' conditions, as in any reduction.

The stage is computed whole if any reader is hidden in a subquery, tests nothing, or might raise an error on a wrong row. Only the outermost query thins a stage, since no other sees all its readers.

## Where the plan is cut

The first stages cut the analysed plan when the query was about to run, and optimised it a second time. Now a shared step becomes a WITH that Spark does not inline, as [a choice over a block](meeting-spark.md) already did.
Spark prunes its columns, `ReadersGuards` says whether it may raise a new error, and the readers' common filters enter it. It is optimised once instead of once for each reader.
A frontier with one reader is cut later, after filters have been pushed down, because Spark inlines any WITH that is read once.

This is done only in a batch. Spark's cache knows a DataFrame by its normalised plan, so that plan must not change whenever a layout comes or goes.

## What is left of RepeatedChoices

We meant to delete it outright. But an analyst may write one floating sum out twice and compare the two, and a step that needs a guard is no stage. `UnsharedChoices` finds those, and holds back only the scans below them.
It also compares the columns that the two steps read and group by, so two different averages over one table no longer count as copies.

## Measured

CPU seconds of the whole process, warm, one query at a time, on four cores of a busy machine. There was one run of each, and all answers equal DuckDB's. At this scale a quarter to a third of each figure is the JIT.

```
bench/run race --nights layered --scale 2 --queries 60 --runs 0 --profile 60 --only layered
```

| Query | DuckDB | Before | Stages, mostly unthinned | And frontiers, with vector operators | And thinned | And joins in place |
|---|--:|--:|--:|--:|--:|--:|
| A trace of five over pairs | 1.4 | 51.7 | 15.9 | 11.5 | 11.2 | 5.2 |
| A ring of three after `lag` | 0.5 | 29.9 | 6.5 | 6.2 | 4.2 | 2.0 |
| Another trace of five | 0.5 | 28.4 | 2.6 | 2.6 | 2.5 | 1.6 |
| A ring of three after a running sum | 1.2 | 26.9 | 15.5 | 6.0 | 5.6 | 1.4 |
| A ring of four over latest versions, without hubs | 1.5 | 24.6 | 9.8 | 8.8 | 4.0 | 3.8 |
| A chain of five over pairs | 0.3 | 2.6 | 4.3 | 4.7 | 5.1 | 2.0 |
| All 34 whose hops are layered | 14.7 | 252 | about 115 | 82 | 69 | 38 |

The [vector operators](../../docs/internals/operators.md) and the joins in place are other changes, and the last column also has cheaper bounds and other flags for the JIT. So only the steps to the
first and the third column of stages are theirs alone. In the last run no query read its tables unreduced. One more run, on cores that other tests shared, took 75.

## Wrong guesses

- The first thinning did nothing in any query with a time bound, and the tests passed. `PossibleErrors` knew no extremes for a stage's columns, so `sent_at + INTERVAL 3 DAY` might overflow, and the stage had to be whole.
  It now derives them from the stage's plan. We saw it only in a report, where 573,112 rows were "looked up by key" and 573,112 were left.
- Chains over pairs got slower at first. A stage whose top was a lookup of small tables was not opened, and read Parquet.
- We first stored every grouping of which one reader needs all. A DISTINCT over a whole table gives nearly as many rows as it reads, so on a cluster it would copy the table to save a pass over it.

## What it costs, and what is left

- A query with a stage is told a bound. Some of those had an exact estimate when their inlined copies fitted one cell.
- A stage that makes no choice is stored on two executors like any other. If both are lost at once, its temporary table has it computed again from its lineage, in a job of its own.
  The tasks that wait for the table may hold every slot, so that is given up after five times the stage's first duration, or a minute. `ChangingExecutorsTest` kills every executor under a trace. Giving up has no test.
  A task that reads the stored rows directly failed, until [that was mended](../bugs/stage-not-computed-again.md). Before stages, such groups were always computed again.
- A stage's rows are stored and then laid out, which is two copies where a bitmap over the layout might do. A sum of decimals that is wider than a word is stored as bytes, and no bound can read it.
- A stage that reads another is thinned only through that one.
- `QueryOwner` holds a statement's blocks and its estimate. A query that keeps Spark's plan has no root operator, so its stages and broadcasts still each ask for the estimate before they move rows.
