# A subquery that read the outer row through a WITH failed in its tasks

**Found by.** An independent tester.

**How it showed.** `LATERAL (WITH own AS (... WHERE src = account) SELECT ... WHERE amount > (SELECT avg(amount) FROM own))` was started, and then failed with `INTERNAL_ERROR`, "Cannot evaluate expression: outer(account)". So did a stored function with that body.

**Cause.** Spark cannot decorrelate a column from two levels out. It normally finds no such name, but here the name is resolved in the WITH, one level higher.

**Fix.** `RefuseUnsupportedCorrelations` requires that each outer column of a subquery comes from the operator that has the subquery. Otherwise the query is refused with `BAD_SQL` before it runs.

**Test.** `CorrelatedOperandsTest`.
