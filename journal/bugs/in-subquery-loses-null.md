# IN (subquery) was false where it should be NULL

**How it showed.** `SELECT dst IN (SELECT id FROM watch)` gave false for a NULL `dst`, and for a miss in a list that has a NULL. A FULL JOIN on
`99 NOT IN (...)` matched every pair. `SELECT count(*), 3 IN (...)` over no rows gave NULL. Stock Spark does all three.

**Cause.** Spark's existence join has no third value. An IN that reads neither side of a join is looked up in a set instead, and is declared not nullable if its value is not.
Beside an aggregate, an IN is computed for each row and the first is taken.

**Fix.** `KeepNullOfInSubquery` keeps Spark's hash join for "is true", and adds a test for "is NULL" only where NULL and false differ. `LiftInAboveAggregate` moves the IN above an
aggregate without groups. `CASE WHEN x IN s THEN true WHEN x NOT IN s THEN false END` would have been simpler, but Spark runs its second branch as a loop over all pairs.

**A wrong guess.** We took every join condition to be as safe as a filter. The comparison with DuckDB showed that Spark rewrites an IN there without seeing the NOT
above it, so that `ON ... AND t.src NOT IN (...)` was wrong in an outer join. That is mended too.

**Test.** `InSubqueryTest`, against DuckDB. It also checks that filters keep Spark's own plan.

**Cost.** An IN that is used as a value reads its list two or three times. This was not timed.
