# The value of a variable escaped from a comment

**Found by.** An independent tester.

**How it showed.** With `n` set to the two lines `1` and `+5`, `SELECT ${n} -- uses ${n}` gave 11.

**Cause.** `TextVariables` pasted a name everywhere once the code used it, and Spark itself pasted those that were left in comments.

**Fix.** The dollar sign of a variable in a comment is blanked before either looks.

**Test.** `MisleadingStatementsTest.aValueDoesNotEscapeFromAComment`.

**Cost.** A comment in the stored text of a view lacks that dollar sign.
