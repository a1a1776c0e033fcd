# Five forms of correlated subquery ended in INTERNAL_ERROR

**Found by.** An independent tester, in 17 of 950 random queries.

**How it showed.** Each passed the analysis, and then failed, although another wording of it worked.

| Form | Cause in Spark | Fix |
|---|---|---|
| An IN under an OR with the outer row, or an outer column compared with a nested count | The condition moves to the outer query with its subquery, which cannot become a join there | `SimplifyCorrelations` computes that subquery as a column first |
| An equality with an expression of the outer row, in an ON clause | It is moved out of the join, and also left there | The same rule moves it to a filter above the join |
| An EXISTS over a derived table | The subquery is pruned to the columns of its conditions, which are compared with their qualifiers | The same rule has the EXISTS select a constant, so that Spark adds those columns itself |
| A subquery beside a correlated total | Only the total's input is optimised, so a table of the store gets no scan | `SkippedSubquery` optimises it once the total has become a join |

We first blamed the last one on the check for empty groups. Lifting the subquery out of the total would not have mended a HAVING.

**Test.** `aCorrelatedExists` and `aTotalBesideACorrelatedAggregate` in `ValidQueriesTest`, and `NullLogicFuzzerTest.soDoNestedCorrelations`. The tester's 950 queries were not run again.

**Cost.** A nested subquery is computed for every inner row, also for those that match no outer row.
