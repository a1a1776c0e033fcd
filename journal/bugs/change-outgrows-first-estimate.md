# A DELETE or UPDATE shuffles two or three times its first estimate

**Found by.** An independent tester, in a cluster's audit log.

**How it showed.** Without any fault, `UPDATE w SET flag = 1 WHERE a IN (a triangle)` announced 50,000 rows, then 100,000, 150,000 and 200,000, and shuffled 150,000.
A `DELETE` shuffled 100,000. A `SELECT` with that subquery has one estimate, and keeps it.

**Cause.** Spark's rewrite of a change copies its condition: into the search for the files, and into both branches of an `UPDATE`. Each copy is computed.
No estimate is made for the whole command, so `TrackedQuery` hears a figure that grows block by block.

**Fix.** None was tried, and it is the known issue `change-outgrows-first-estimate`. One remedy is a bound over the search and the write together. Another is to compute every subquery once, as one with a `LIMIT` is.
Either alters how changes are planned, and there was no time left to have that tested.

**Test.** `ChangeEstimateTest`, which is expected to fail for both statements, and passes for the `SELECT`.
