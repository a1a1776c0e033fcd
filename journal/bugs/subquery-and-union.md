# A correlated subquery beside a union failed with "key not found"

**Found by.** The fuzzer of NULLs, at seed 1226.

**A wrong guess.** We took it for one rare bug. It was two, and the first struck even the plainest correlated subquery in a SELECT list directly over a `UNION ALL`, on stock Spark too.

**Cause.** Once Spark has pulled a subquery's correlation up, the subquery's own columns are among its children. Two places rename every column of an expression from one branch's to another's,
and so look those up in vain: `PushProjectionThroughUnion`, and the union's constraints, among which is that a column equals its subquery.

**Fix.** `KeepSubqueryAboveUnion` and `HideSubqueryFromUnion` put a barrier in just those places. Turning off that rule, or the propagation of constraints, would have slowed every other query.

**Test.** `SubqueryOverUnionTest`, and the seed in `NullLogicFuzzerTest`.

**Cost.** A filter above such a SELECT list is not pushed into the union below it.
