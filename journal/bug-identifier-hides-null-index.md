# `IDENTIFIER('element_at')` still read the last element for a NULL index

**Found by.** An independent tester who read [the fix for NULL indexes](bug-null-index-reads-last-element.md).

**How it showed.** `IDENTIFIER('element_at')(array('low', 'high'), risk)` was `high` where `risk` was NULL.

**Cause.** `NullableElements` looked for the function before Spark had computed its name.

**Fix.** It looks again in each round of the analysis.

**Test.** `ValidQueriesTest.aNullIndexOfAFunctionThatIdentifierNames`.

**Cost.** One more walk over a query's expressions in each round.
