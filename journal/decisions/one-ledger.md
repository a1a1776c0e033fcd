# One estimate for the whole query

We promise that rows shuffled stay within 1.5 times an estimate that is reported before the query runs. We kept that for each block, and
a query's figure grew as its blocks were planned. Spark's own joins were in no figure at all.

No estimate can be first, close and never passed. Two databases with the same sizes and statistics can give a query's first join no row or
billions, and learning which takes moving rows. So where a join reads another's output, closeness gives way, and the promise does not.

## The design

**One figure is told once, and never changes.** It is `estimated_rows` in the status, in `explain` and in the report. We thought of lowering it as blocks become known.
Then the report would no longer hold the figure that was promised, and `explain` could not agree with it. Each block still tells its exact figure before its own rows move.

**Whatever is about to move rows asks for the estimate first** (`FirstEstimates.await`): a block, a stage of Spark's, a reduced plan, and rows that are to be stored. The first
thread to ask does the work, and the others wait. It prepares every block whose inputs can be read where they lie, and every single cell, which gives those their exact figures. If nothing else will move for a
join, their sum is the estimate, as it always was. Otherwise a bound on the rest is added, and the estimate says that it is a bound.

**The rows that a plan gives** are bounded by `OutputBound`. What only scans and filters is counted where it lies. A key's *degree*, the most rows that have one value of it,
is counted by 16,384 buckets of its hash, so that no row moves and the figure can only be too high. From any input of some inner joins, each tuple so far has at most the next input's degree of partners,
and the best such order is taken. Degrees pass through projections, unions and joins, and a grouping's only key has a degree of 1. Survivors have their counts, and their table's degrees, which are remembered.

**The rows that move** are bounded by `ShuffleBound`, for whatever the planners may go on to choose.

| Step | Moves at most |
|---|---|
| A later block | Its inputs' rows for each cell of the largest grid, and on a cluster as many again for a reserve |
| The same, if a key or a filter may raise an error | Also what Spark's joins would move in its place, with its inputs computed again for each |
| Spark's join, if it broadcasts a table from the start | That table's counted rows, for the driver and for each executor |
| Any other join of Spark's | Both inputs, and the copies of one that may turn out small enough to broadcast |
| A grouping, a window, a sort or a limit below a join | Its input. A total moves a row for each partition |
| Rows that are stored, gathered or laid out | Each of their copies |
| On a cluster, a shuffle of rows that may differ between attempts | Twice as much, since [its input is stored](../bugs/second-copy-outside-estimate.md) |
| A recursion | A step's bound, for as many steps and rows as Spark allows a recursion |

A block whose inputs raise an error while it is prepared is replaced, in the bound, by the plan that will run instead. A query that has to compute something before it can be reduced, such as
a scalar subquery or a list of `VALUES`, is bounded before that, by its whole tables.

Counting [makes no rows or arrays that the query would not](../bugs/counting-never-ends.md), and never fails a query. It reads rows that the query may never reach, so a count that raises an error is done without, and any other failure makes the bound 10^15.
Rows that feed no join have [a bound of their own](../bugs/sort-outside-estimate.md), and so has [a layout](../bugs/layout-outside-estimate.md).

**It is enforced** by `StatementLedger`. A block holds itself to 1.5 times its own estimate, so it is charged that much when it is announced. An exchange that one of Spark's joins reads is charged when it has been counted, before it is
fetched. The bound is made for [all the machines](../bugs/bound-for-a-part-of-the-cluster.md) that the cluster had. If that has grown meanwhile, a step that would pass 1.5 times the first estimate fails with `SLACK_EXHAUSTED`.
On any other cluster such a step could only mean a mistake in the bound, and the query goes on. At first it failed there too, and we found two such mistakes: a correlated scalar subquery
that Spark broadcasts whatever its size, and the shuffle that we put below a join for a later sort. A third would make an ordinary query impossible to run, so it is left to the fuzzers, which reject a bound that is passed.

**Whether more should be refused.** Neither the missing refusal on an unchanged cluster, nor that of rows beyond `most_rows_after_joins`, breaks the promise by itself. The figures can be passed in two ways.
One is a mistake in a bound, and there has been [a third](../bugs/subquery-of-a-cell-outgrows-estimate.md). A refusal would have made that a failure of a query that met no fault, so the cure is to mend the bound.
The other is that Spark fetches an exchange again for a task's next attempt, before or after the last join. The ledger charges an exchange once, before its first fetch, so no refusal there would see this.
To stop it we would have to refuse Spark's retries, and so fail queries for one lost worker. [Those fetches are now charged](repeated-fetches.md).

**An analyst's limit is another account,** which [is charged only for counted rows](../bugs/row-limit-bypassed.md). So a loose bound refuses nobody.

## What it costs

A query that has a bound first scans some of its inputs once more, to count them. One that has only blocks over tables does nothing new. Nor does a query that nobody watches, on plain Spark, since there is nobody to tell.

The bound is loose, often by orders of magnitude. Most of that is the grid's copies, since the planner is free to send every row to every cell and seldom does.
Where an operator may give any number of rows, as a user's function over partitions may, or `explode` of an array whose length cannot be traced to a scan or a group, the figure is 10^15, which says only that.

## Why ordinary SQL gets 10^15

The figure is also a cap. We printed the bounds before the cap for 40 queries of the layered night (scale 1, query seed 43) that had been told 10^14 or more, as a night of their own. None was infinite, and no count had failed, so no
operator lacks a rule. Of the 40, 20 were above the cap, at 10^16 to 10^35, and 7 just below it. The other 13 were below 10^8 this time, probably because that smaller night had another layout.

The bound takes the largest degree at every hop, and knows nothing of the conditions on time and amount that drop nearly all pairs. It also takes a key of two columns for no better than the better of them, and a grouping for
as many rows as its input. Mending those two would leave the product of the hops' degrees in the bound of the grouping's own shuffle. We did not try it, and it is the known issue `bound-says-nothing`.
