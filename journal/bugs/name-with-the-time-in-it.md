# A table's name could not have the time in it

**Found by.** An independent tester.

**How it showed.** `CREATE TABLE IDENTIFIER('s_' || unix_millis(current_timestamp()))` failed with `TABLE_CHANGED`.

**Cause.** The name was computed once to choose the draft, and again when Spark carried out the statement.

**Fix.** `ChangeStatement` puts the first value into the statement.

**Test.** `MisleadingStatementsTest.aNameMayHaveTheTimeInIt`.

**Cost.** None.
