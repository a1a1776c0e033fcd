# A correlated LIMIT lost its correlation or its order, depending on how its condition was spelled

**How it showed.** `LATERAL (... WHERE equal_null(t.src, a.id - 1) ORDER BY ... LIMIT 1)` counted all outer rows' rows together, and so did an OR
whose branches shared that equality. With `(a.risk > 5 AND x) OR (a.risk > 5 AND y)` the sort was lost, though Spark by itself was right.

**Cause.** `KeepCorrelationUnderLimit` judged the conditions as written. Before Spark decorrelates, it expands functions and simplifies
Boolean expressions, which uncovers an equality or a condition on the outer row alone.

**Fix.** The rule first applies those same rules of Spark's to the subquery, until nothing changes. Hiding every correlated condition from Spark
would also have been right, but was not built: each would then cost a join with the outer column's distinct values.

**Test.** `CorrelatedLimitTest`, against DuckDB.
