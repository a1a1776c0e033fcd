# A correlated FULL JOIN lost its unmatched rows

**Found by.** [The check of sweeps](../checks/functions-graphs-and-sweeps.md), which compared each with a run for each row.

**How it showed.** `SWEEP (...) SELECT ... FROM pay a FULL JOIN pay b ON b.id = a.id + 70 AND a.src = :n` lacked 796 rows, which were all the unmatched ones.

**Cause.** Spark's `DecorrelateInnerQuery` gives each side of the join its own copy of the outer values, and then joins the outer query on both copies. An unmatched row has NULL in one.
So any subquery had the flaw, and not only a sweep. A parameter above the join does no harm, since the copy is then made above it too.

**Fix.** `SplitCorrelatedFullJoin` makes it a left join and the right side's unmatched rows, which Spark decorrelates rightly. A side that makes a choice is stored once for both.
Pasting the parameter would have mended only sweeps, and refusing would have cost queries whose filter makes the join an inner one.

**Test.** `SparkFixesTest`, for `LATERAL`, a scalar subquery and `EXISTS`, and `SweepTest`.

**Cost.** Each side of such a join is read twice. At first a barrier also kept filters from it, since `WHERE a.id IS NULL` emptied the first branch and Spark then failed. That has [its own fix](correlated-union-loses-first-branch.md) now.
