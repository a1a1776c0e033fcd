# An aggregate failed on a row that its FILTER drops

**Found by.** An independent tester saw it once, and a developer narrowed it down.

**How it showed.** `sum(100 / n) FILTER (WHERE n <> 0)` raised `DIVIDE_BY_ZERO` beside two DISTINCT counts, as a DISTINCT sum, and beside another aggregate of the same quotient.

**Cause.** Spark's rewrite of DISTINCT aggregates computes all arguments before any filter. Its generated code does the same with a subexpression that occurs twice.

**Fix.** `GuardFilteredArguments` computes an argument that can fail only where the filter holds, as the vector aggregates already did.

**Test.** `aDivisionThatAFilterGuards` and `anAggregateBesideTwoDistinctCounts`, in `ValidQueriesTest`.

**Cost.** Such a filter may be tested twice for a row. A filter that draws random values or has a subquery is not copied, so it still guards only as it does in Spark.
