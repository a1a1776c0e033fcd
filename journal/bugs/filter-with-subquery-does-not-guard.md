# A FILTER with a subquery did not guard its aggregate

**Found by.** The developer who made other filters guard theirs.

**How it showed.** `sum(DISTINCT 100 DIV dst) FILTER (WHERE dst > (SELECT min(src) FROM transfers))` failed with `DIVIDE_BY_ZERO`.

**Cause.** `GuardFilteredArguments` copies the filter into each argument. It left out a filter with a subquery, whose two copies might differ.

**Fix.** Such a filter becomes a column of the aggregate's input, and the column is copied. A filter with `rand()` needs nothing, since Spark refuses it.

**Test.** `ValidQueriesTest.aDivisionThatAFilterWithASubqueryGuards`.

**Cost.** One more boolean column below such an aggregate.
