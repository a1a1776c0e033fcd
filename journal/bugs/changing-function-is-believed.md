# A join lost rows if a Java function gave another key each time

**Found by.** A review of the limits in our documents.

**How it showed.** On a Spark of your own, `JOIN acc a ON a.id = look_up(l.id)` lost nearly all of its 100 rows or failed, although every value of `look_up` has an account. The function was not marked `asNondeterministic`.

**Cause.** The join called the function in each pass, above [the rows that it keeps and checks](two-readings-of-an-rdd.md). Key filters from one pass dropped the partners of the next.

**Fix.** A Java or Scala function in a key, a computed column or an input's filter is now computed below the join, as a Python function is. Its results are kept, and compared if they must be computed again.
A condition that is no key and reads several inputs is still tested in the cells.

**Test.** `ArbitraryChoicesTest.alsoWhereTheJoinCouldCallTheFunctionItself`. `ChangingExecutorsTest.aPassIsNotTriedAgainAfterAnErrorInAKey` needs a key that a pass computes,
so its function is now a built-in expression. Its query and assertions are the same.

**Cost.** Such an input is cached, is not shared among aliases of its table, and is not reduced over a layout. A function between two joins ends the block there, which adds a round. It was not timed.
