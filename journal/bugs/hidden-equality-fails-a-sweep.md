# A join's hidden equality with the outer row failed a sweep

**Found by.** The [fuzzer of equivalences](../checks/fuzzing-equivalences.md), with seed 111.

**How it showed.** `JOIN r ON r.k = l.n AND NOT (:low <> r.n)` ended in "Cannot generate code for expression: outer(...)". So did the same in a `LATERAL` subquery.

**Cause.** Spark takes an equality with the outer row out of an inner join, but also leaves it there. We move such equalities above the join first.
But Spark simplifies Boolean expressions just before it decorrelates, and so found an equality that we had not seen.

**Fix.** `SimplifyCorrelations` applies Spark's own simplification before it looks.

**Test.** `CorrelatedOperandsTest.anInnerJoinMayHideItsEqualityWithTheOuterRow`.

**Cost.** None.
