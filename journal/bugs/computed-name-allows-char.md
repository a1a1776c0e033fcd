# A table with a computed name could declare CHAR and VARCHAR columns

**Found by.** An independent tester.

**How it showed.** `CREATE TABLE IDENTIFIER('c' || '1') (a CHAR(3))` was accepted, although a table neither limits nor pads its text.

**Cause.** The check looked for columns only in the top node of the parsed plan, which for a computed name is a placeholder for the statement.

**Fix.** `ChangeStatement` builds the statement from the placeholder, and checks its columns.

**Test.** `MisleadingStatementsTest.aTableWithAComputedNameHasNoLengthsEither`.

**Cost.** None.
