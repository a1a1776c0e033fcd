# A chain of three correlated subqueries failed with an internal error

**Found by.** The [fuzzer of equivalences](../checks/fuzzing-equivalences.md), with seeds 112, 1003 and 1006.

**How it showed.** A column was a correlated count, a second count read that column, and a `NOT EXISTS` read the second. The query ended in `INTERNAL_ERROR_ATTRIBUTE_NOT_FOUND`. Stock Spark fails too.
Another query read one such column through three nested calls of `nullif`, and was still being planned after 20 minutes.

**Cause.** Spark pushes the filter down, and writes each subquery into the condition of the next. The innermost is then planned as if it were not correlated.
It also copies a subquery for each reading. The final plans grew only by two scans for each, so our first test of the slow planning passed by mistake. The plans in between probably double, since each copy is joined to all before it; we did not measure them.

**Fix.** `KeepChainedSubqueriesApart` measures the longest chain, and the copies that a condition would get. From a chain of three, or nine copies, it puts a barrier above each step that computes such a column.
A barrier above every subquery would be simpler, but would keep filters from the scans of ordinary queries.

**Test.** `CorrelatedOperandsTest.eachOfThreeSubqueriesMayReadTheOneBefore` and `aSubqueryThatAFilterReadsOftenIsPlannedOnce`.

**Cost.** In such a query, no filter passes those steps.
