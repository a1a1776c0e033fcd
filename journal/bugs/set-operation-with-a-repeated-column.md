# EXCEPT ALL failed if a side had one column twice

**Found by.** An independent tester.

**How it showed.** `SELECT src, dst FROM transfers EXCEPT ALL SELECT id, id FROM accounts` failed with an internal error, and so did `INTERSECT ALL`.

**Cause.** Spark's optimiser turns both into a union, which is invalid if a branch has one column twice. Only the analyser renames such columns.

**Fix.** `NameRepeatedColumnsApart` gives each repeat an alias.

**Test.** `ValidQueriesTest.aSetOperationWithOneColumnTwice`.

**Cost.** None.
