# EXPLAIN ANALYZE with a parameter was a syntax error

**Found by.** An independent tester, as a lead that a developer then reproduced.

**How it showed.** `EXPLAIN ANALYZE SELECT :a` with a value for `a` failed with `PARSE_SYNTAX_ERROR`.

**Cause.** The gateway's parser knew the statement only without parameters, and otherwise gave it to Spark's, which does not know it.

**Fix.** `GatewayParser` has Spark paste the values into the query, with the usual guards, and explains that text.

**Test.** `MisleadingStatementsTest.explainAnalyzeTakesParameters`.

**Cost.** None.
