# One lost executor repeated and lost rows above a recursion or `aes_encrypt`

**Found by.** An independent tester, who read Spark's scheduler.

**How it showed.** With `uuid()` over a recursive CTE below a shuffle, and one executor killed, 240,000 rows had 211,855 distinct values, and the exit code was 0. With `aes_encrypt` they had 221,006.

**Cause.** [The guards of a shuffle](random-shuffle-loses-rows.md) read the physical plan. There a recursion is a leaf that hides its shuffles and its choices, and `aes_encrypt` is called deterministic.

**Fix.** A recursion's rows, and a database's, count as having a hidden order. A recursion that makes a choice, and `aes_encrypt`, count as unrepeatable. So the shuffle's input is stored twice.

**Test.** Four cases of `SparkFixesTest.onlyShufflesThatMayComeOutOtherwiseHaveChecksums`. None has a database.

**Cost.** The second copy of those shuffles' input, which the estimate already allowed for.
