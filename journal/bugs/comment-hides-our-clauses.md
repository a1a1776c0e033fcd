# A comment before `SINCE VERSION` or `EXPLAIN ANALYZE` was a syntax error

**Found by.** An independent tester of the clients.

**How it showed.** A script that began with a comment failed with `PARSE_SYNTAX_ERROR`. On a site's own Spark, a comment also hid a `CALL` of our procedures.

**Cause.** The patterns for these prefixes allowed only white space before them.

**Fix.** `SqlLexer.afterComments` skips the comments with Spark's lexer. The shell uses it for `CALL pin` too. A commented `CALL` without arguments of its own still has `--param` values pasted into it.
A comment between the words of a prefix is still not understood.

**Test.** `FailoverTest.aCommentMayPrecedeOurOwnClauses` and `ForeignTablesTest.ourStatementsAreKnownAfterAComment`.

**Cost.** A statement that begins with a comment is copied for the lexer a few more times. That was not timed.
