# A subquery over the key of a ROLLUP failed in its tasks

**Found by.** An independent tester.

**How it showed.** `SELECT dst, EXISTS (SELECT 1 FROM pay q WHERE q.src = p.dst) FROM pay p GROUP BY ROLLUP (dst)` ended in `INTERNAL_ERROR`. So did a stored function with such a body.

**Cause.** A ROLLUP's key is a new column, which is NULL in a total. Spark puts it into the subquery's list of outer columns, but the subquery's plan still reads the old one.

**Fix.** `AggregateOriginalKeys` makes the plan read the key too, and lets the columns that are computed from it be NULL.
It then moves the subquery into a projection over the groups, since Spark's own validation of plans rejects it within the aggregate.

**Test.** `CorrelatedOperandsTest` and `StoredFunctionsTest`.
