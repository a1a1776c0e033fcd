# A test's oracle failed if one stage ended before another

**Found by.** CI, in `ExcludedRowsTest.aSingleTaskMayDrawRandomValuesInItsJoinKey`. It kept only the test's name. The same commit had passed a whole run just before.

**Reproducing it.** The test passed 71 times in a row on a busy machine. With a Spark plugin that delays each stage by up to half a second, it failed in two runs of three.

**A wrong guess.** We first looked for the race in our own rule, which computes a random key below its shuffle. Our two runs of the query never failed. The run that gives the expected answer did, in three of eight tries.

**Cause.** Spark cannot shuffle by a key with `rand()` in it, and fails with a `NullPointerException`. Usually the subquery's side is ready first, and adaptive execution turns the join into a broadcast before that shuffle has begun.
If the other side is ready first, the shuffle runs.

**Fix.** The term `floor(rand())` is always 0, so Spark is now asked the query without it. The engine still gets the whole query, and must give the same rows.

**What it taught.** Repeating a test finds little, because stages nearly always end in the same order. Delaying them finds such a test in seconds.
