# A query's first estimate covered only some of its joins

**Found by.** The audit of 167f65e, and the check under faults.

**How it showed.** A small block that fed a large one shuffled 789 times its first estimate, and a recursion 6,001 times. A lone left join was told nothing, and a ring that `EXISTS` closed
moved 409 times an estimate that called itself whole. `explain` gave 0 rows for a join with a `DISTINCT` in an input, which then shuffled 1.8 million.

**Cause.** A query's figure was the sum of the blocks that had been planned so far, and a block is planned only once its inputs are there. Spark's own joins, and the shuffles in a join's inputs, were in no figure.

**Fix.** A query has one figure, which is told before any of its rows move, and which `explain` gives too. It is exact where blocks read tables, and otherwise an upper bound. [The design](../decisions/one-ledger.md) has a note of its own.

**Test.** `FirstEstimateTest`, `SeveralBlocksTest` and `ExplainTest`. The fuzzers reject a bound that the blocks' own estimates pass, and the fault checker no longer expects the first estimate to be broken.

**Still open.** The README lists `explain-reserve-differs`.

**Cost.** A query with a bound scans some inputs once more, to count them. Its `estimated_rows` is that bound in the report too, and so in a night's totals; the blocks' exact figures are under `blocks`.
JSON has the new field `is_bound`, `left_out` is always empty, and `Estimate in all` is printed before the blocks' estimates instead of after them.
