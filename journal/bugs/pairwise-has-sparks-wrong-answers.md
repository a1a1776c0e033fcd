# With --pairwise, Spark's own wrong answers were published as complete

**Found by.** The audit of `167f65e`.

**How it showed.** On a cluster, nine of ten queries from `docs/reference/spark-fixes.md` were wrong under `--pairwise`, and so were five of six with
`ORDER BY` and `OFFSET`.

**Cause.** The fixes for Spark were turned off together with the join, by `spark.hypercube.enabled`.

**Fix.** They have a setting of their own, `spark.hypercube.fixes`, which analysts cannot change. The fuzzers and the conformance tests
still compare with sessions that have no extension.

**Test.** `SparkFixesTest.changesThePlanAndMendsTheAnswerUnlessDisabled` now also runs each case without the join. All five failed without
the fix.

**Cost.** `--pairwise` no longer has exactly stock Spark's plan where a fix applies.
