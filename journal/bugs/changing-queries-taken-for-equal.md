# Two changing queries could be taken for equal

**Found by.** An independent tester.

**How it showed.** `CAST('12:00:00' AS TIMESTAMP)` and `aes_encrypt` had a `plan_digest`, so a night could copy one query's result for another.

**Cause.** Spark calls both deterministic, although the first takes today's date and the second draws a random vector.

**Fix.** `PlanDigest` gives neither a digest.

**Test.** `aQueryThatDependsOnChanceTheClockOrTheUserEqualsNoOther`, in `PlanDigestTest`.

**Cost.** Such queries run for themselves.
