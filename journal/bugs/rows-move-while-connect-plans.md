# A stock client's query moved rows before it had an estimate

**Found by.** The check under faults.

**How it showed.** A PySpark query whose first hop has a `LIMIT` was told 4,831 rows, and moved 9,623. The fault in that run had nothing to do with it. The query only had to find a layout ready.

**Cause.** A query is reduced while Spark plans it, and an estimate belongs to an SQL execution. Spark Connect asks for a query's plan before it begins the execution. So the reduction
stored the `LIMIT` and laid it out with nobody to tell, and the estimate that came later had only what was still to move. A scalar subquery that a reduction computes ahead went the same way.

**Fix.** Outside an execution, a reduction computes nothing. It leaves scalar subqueries to Spark, and a query that needs a temporary table reads its tables unreduced, and says so.

**Test.** `FirstEstimateTest.whenAQueryIsPlannedBeforeItsExecutionBegins`. The fuzzer now plans one nested query in eight in that order.

**Cost.** Such queries are slower when a stock client collects their rows directly and a layout happens to be there. That was not timed. `./hypercube`, a night and a write plan within an execution, and lose nothing.
