# Two equal queries with `BETWEEN` both ran in a night

**Found by.** The audit of `167f65e`.

**How it showed.** An audit found that neither got a copy of the other's result.

**Cause.** Spark rewrites `BETWEEN` and `nullif` with a common expression, which each analysis numbers anew. `PlanDigest` hashed
that number.

**Fix.** It hashes the order in which those numbers first appear, as it does for columns.

**Test.** `PlanDigestTest.spellingMakesNoDifference`.

**Cost.** The digests of such queries have changed.
