# A query that was not reduced got a bound in place of its exact estimate

**Found by.** `faults/run strike --secure` at its default size, which broke `each_block_is_one_counted_round` 35 times. The suite's runs have too few transfers for that table to stay in place. Security has no part in it.

**How it showed.** In a night, or while a layout existed, a join of one large table with two small ones was told a bound of 3,150,051 rows. Its one block was known to move 301,272, and moved just that. The answers were right.

**Cause.** The difference is exactly `ShuffleBound`'s allowance for gathering survivors: twice the 1,068,292 rows of the three tables, and a third more in reserve. It took a plan to be reducible whenever there was a batch or a layout
and no reduction had been decided. A plan without a `QueryExec` is never decided, and there are two ways to get one:

- A block whose largest input stays is not opened for reduction if it feeds no join and cannot run as probes, which on a cluster it never can. This was `merchant`.
- The layout becomes ready after the query has been planned, and before its estimate. The record of the one `union` fits this, but does not show when the layout came.

A block on a grid hid the mistake, since the bound does not look at its tables once it has an estimate.

**Fix.** `ShuffleBound` asks `OpenedPlan` whether such a block is opened, and allows nothing for a reduction if it is not. `QueryOwner` takes a statement that was planned without a `QueryExec` as one that will not be reduced.
Either query then has the same estimate and the same budget as without a layout.

A subquery or a stage is still judged by the layouts at the time of the estimate, since it may be planned later. If a layout arrives just then, its query can get a bound, which holds.

**Test.** `UnreducedEstimateTest` has both ways, and the first also in a subquery and below a write.

**Cost.** The bound opens each such block once more while a reduction is possible. An unreduced statement that needs a bound for other joins counts its filtered inputs, as it does without a layout.
