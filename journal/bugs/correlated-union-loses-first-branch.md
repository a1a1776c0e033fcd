# A correlated union failed when a filter emptied its first branch

**Found by.** An independent tester saw "Unable to rewrite domain join" in three random queries, which were not kept. We found this cause by hand.

**How it showed.** `EXISTS (SELECT ... FROM (SELECT 'out' AS kind ... WHERE src = a.id UNION ALL SELECT 'in' ... WHERE dst = a.id) WHERE kind = 'in')` ended in `INTERNAL_ERROR`.

**Cause.** Spark joins the subquery to the outer row by the first branch's columns. It then drops the empty branch and renames the next one's columns, and cannot follow that renaming.

**Fix.** `KeepFirstBranchOfCorrelatedUnion` puts a barrier over that branch once the filters have been pushed down. `SplitCorrelatedFullJoin` no longer needs a barrier of its own.

Spark still fails if the branch is a join with a `VALUES` list that a filter empties, which it finds before any rule of ours runs. `CodedFailure` gives `BAD_SQL` and advice for any failure within Spark's decorrelation.

Random subqueries showed a second cause. If both sides of a join read the outer row, each gets a copy of it, and a union above them passes on only one. The query then failed in one of three ways.
`RefuseUnsupportedCorrelations` refuses that form before it runs, and a sweep therefore pastes such a parameter.
A tester showed that this refused too much, since such a query had worked if a filter on a constant dropped that branch. Before it refuses, the check now lets Spark's own rules empty those branches in a copy of the subquery.
A first branch is still refused. We tried to let it pass, and Spark failed on it even though it was dropped.

**Test.** `SubqueryOverUnionTest` and `CorrelatedOperandsTest`, and `StoredFunctionsTest` for the refusal.
