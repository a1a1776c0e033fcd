# A MERGE failed if its source selected `_version`

**Found by.** An independent tester.

**How it showed.** `USING (SELECT id, _version AS v FROM accounts)` ended in `MISSING_ATTRIBUTES`.

**Cause.** Spark copies the source into the search for files before it has given the source's table its hidden columns. `FileSearchRule` dropped such a search, but looked only at its top.

**Fix.** It looks at every step.

**Test.** `ChangesTest.aStatementMayReadTheHiddenColumns`.

**Cost.** Such a statement rewrites every file that its `ON` does not rule out.
