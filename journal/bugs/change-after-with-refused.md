# The command line refused `WITH ... INSERT`

**Found by.** An independent tester.

**How it showed.** `query` refused a change that began with a `WITH` clause.

**Cause.** The command line told a change from a query by its first word.

**Fix.** It looks past a leading `WITH` or `FROM` clause, by Spark's tokens.

**Test.** `StatementSplitterTest.aChangeMayBeginLikeAQuery`.

**Cost.** None.
