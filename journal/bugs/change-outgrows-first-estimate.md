# A DELETE or UPDATE shuffles two or three times its first estimate

**Found by.** An independent tester, in a cluster's audit log.

**How it showed.** Without any fault, `UPDATE w SET flag = 1 WHERE a IN (a triangle)` announced 50,000 rows, then 100,000, 150,000 and 200,000, and shuffled 150,000.
A `DELETE` shuffled 100,000. A `SELECT` with that subquery has one estimate, and keeps it.

**Cause.** Spark's rewrite of a change copies its condition: into the search for the files, and into both branches of an `UPDATE`. Each copy is computed.
`QueryOwner` made a whole estimate only for a plan in which blocks are recognised, and a change's own joins are left to Spark. So `TrackedQuery` heard a figure that grew block by block.

**Fix.** `QueryOwner` estimates the query below a change as it does any other. That query has the search for the files in it, as a subquery. The copies of the condition in the command itself never run, and are left out.
The changed table had no known size, which would have made every bound 10^15. `DraftTable` now tells its rows, and `OutputBound` knows how many a `MERGE` gives.

| Option | Verdict |
|---|---|
| A bound over the search and the write together | Chosen. No plan changes |
| Compute every subquery once, as one with a `LIMIT` is | It moves fewer rows, but a correlated subquery cannot be stored, and two stored ones have two estimates |
| Give the changed table a snapshot's name, so that its keys are counted | It could then be laid out, and the estimate would scan the table. Its number of rows is enough for a bound |

| With a triangle of 50,000 rows | Estimate | Blocks' rows |
|---|--:|--:|
| `SELECT`, as before | 291,650,100 | 50,000 |
| `DELETE` | 583,300,300 | 100,000 |
| `UPDATE` | 1,167,150,600 | 150,000 |

**Cost.** A change that joins now has a bound, which is as loose as that of the `SELECT`, times the copies. It waits for the same counting of its other inputs. A change to another catalog's table may be told 10^15.

**Stored subqueries,** known for a while as `stored-subqueries-outgrow-first-estimate`. `StoredSubqueries` runs while the statement is normalised, before it has an optimised plan. An `UPDATE` with three grouped triangles announced 50,000 rows and shuffled 150,000.
Optimising the statement once more, only for a bound, is not safe: building the scan narrows the files that `FileRewrite` replaces. So it now makes each of them a stage, which is stored when the plan runs and is in the statement's bound. `ReplicatedCheckpoint` is gone.

**Test.** `ChangeEstimateTest`.
