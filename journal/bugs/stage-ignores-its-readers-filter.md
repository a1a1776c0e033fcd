# A stage computed every group for a reader that wanted one

**Found by.** The audit of `167f65e`.

**How it showed.** A night's query about one account, which took seconds alone, began to join 300 billion pairs. Stages also moved thousands of
times the first estimate, and a query failed when both copies of one were lost.

**Cause.** A stage was cut from the query as it had been analysed, so no reader's filter reached it. It was stored and laid out before any estimate. It could
raise errors that the query would not, and relied on a [second run](rerun-outgrows-estimate.md) for those.

**Fix.** Stages are withdrawn. A `GROUP BY` stays in its reader's plan, where Spark filters it and the reduction thins it by its keys. A `LIMIT`, a list of `VALUES`
and a small file are still [laid out as tables](../decisions/computed-tables.md).

**Test.** `BoundedWorkTest.aBatchComputesOnlyTheGroupsThatTheirReaderWants`, and `FirstEstimateTest.whenAJoinComparesTheSumsOfGroups`.

**Cost.** A join no longer thins groups by their sums, and a trace computes its first frontiers once for each reader. That was once measured as two to three times the CPU
time of such queries. [The withdrawals together](../measurements/withdrawals.md) have newer figures.
