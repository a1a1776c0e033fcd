# Some errors in a group that a join drops were not left to Spark

**Found by.** A tester who read the fix for errors in a block's input.

**How it showed.** `sequence(1, min(w), 1)`, `unbase64` or an overflowing time above a `GROUP BY` failed a join that drops the bad groups. Spark answered.

**Cause.** A block fell back only for three classes of SQLSTATE. Many of Spark's functions throw Java's own exceptions, and a user's function has another class.

**Fix.** The class 39 counts too, and so does an arithmetic error, a bad time or an illegal argument that is thrown under Spark's expressions.

**Test.** `ExcludedRowsTest.anErrorOfAnyKindInAGroupThatAJoinDropsIsLeftToSpark`.

**Cost.** If such an error is real, the input is computed again before the query fails.
