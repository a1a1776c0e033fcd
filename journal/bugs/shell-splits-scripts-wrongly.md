# The shell skipped statements with exit code 0, and ran some that were commented out

**Found by.** The audit of `167f65e`.

**How it showed.** After an open quote, an open comment or the valid raw string `r'\'`, the rest of a script was dropped, loads included. A `CALL expire(1)`
inside a nested comment was run.

**Cause.** `StatementSplitter` had a regular expression of its own, which knew neither nested comments nor raw strings, and `ShellInterpreter` ignored whatever
it left over.

**Fix.** Spark's own lexer finds the semicolons. A quote or a comment that is never closed is `BAD_SQL`. The shell says that itself, because Spark would take
the rest of a script for the value of a `SET`. A command such as `.tables` no longer ignores words after it, and a script that is not in UTF-8 is refused where
its bytes used to be replaced.

**Test.** `StatementSplitterTest`, and `FailoverTest.noStatementIsSkippedInSilence`.

**Cost.** A `--` comment that ends in a backslash now takes in the next line, as it does in Spark.

**A second reading** found that a carriage return within quotes became a line feed, and that a byte order mark was refused. A script's lines now keep their
ends, and the mark is passed over, as in a query's file (`FailoverTest.aScriptKeepsItsCarriageReturnsAndMayHaveAByteOrderMark`).
