# `INSERT ... REPLACE WHERE` was refused for a wrong reason

**Found by.** An independent tester.

**How it showed.** An operator who sent it by itself got `FORBIDDEN`, and was told to send it by itself.

**Cause.** `ChangeStatement` did not know the statement, so it reached the catalog as one from a script would.

**Fix.** It is refused with `BAD_SQL`, and the message names `MERGE` and `INSERT OVERWRITE`. The store has never offered this form.

**Test.** `MisleadingStatementsTest.anInsertThatReplacesSomeRowsIsToldWhatToWrite`.

**Cost.** None.
