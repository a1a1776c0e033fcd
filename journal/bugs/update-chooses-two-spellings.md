# An UPDATE could lose one row and double another if its subquery chose among spellings

**Found by.** An independent tester, by reading. A test that varies the order of the rows reproduced it. It has not been seen on a cluster.

**How it showed.** `UPDATE ... WHERE id IN (SELECT ascii(name) FROM (SELECT DISTINCT name ...))`, over `a` and `A` under `UTF8_LCASE`, left 12 rows with 11 ids.

**Cause.** Spark computes the subquery once for the rows that change, and again for those that stay. `DISTINCT`, `UNION`, `INTERSECT` and `EXCEPT` keep whichever spelling comes first, but `StoredSubqueries` did not count them as choices.

**Fix.** Such a subquery of collated text is computed once, as one with a `GROUP BY` is. Doing so for every type failed good statements, as an independent tester found, since an outer filter then no longer guards a cast or a division.
A correlated one cannot be, and is refused if a step that may choose reads collated text.

**Test.** `ChangesTest.aSubqueryChoosesAmongEqualSpellingsOnce` and `aCorrelatedSubqueryMayNotChooseAmongSpellings`, with `aFilterStillGuardsADistinctSubqueryWithoutSpellings`.

**Cost.** Those subqueries' rows are stored, which was not timed. A correlated aggregate or `DISTINCT` of collated text is refused even where the spelling would not matter.
