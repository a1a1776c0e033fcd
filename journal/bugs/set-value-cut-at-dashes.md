# Two dashes cut a setting's value, or hid the next statement

**Found by.** An independent tester.

**How it showed.** `SET v = Smith--Jones Ltd` set `Smith`. In a script, `SET ref = INV--17;` took the next statement into its value, and the shell exited with 0.

**Cause.** Spark's lexer makes a comment of everything from `--` to the line's end. `SetComments` removed any such token that held a space or a newline,
and the shell did not see the semicolon in it. A path such as `/in/*.csv` hid its semicolon too.

**Fix.** `SetValueLexer` decides for both: in a setting's value, signs within a word are text, and lexing goes on after them. `SET VAR` stays ordinary SQL.

**Test.** `MisleadingStatementsTest.aValueMayLookLikeAComment` and `StatementSplitterTest.signsWithinASettingsValueHideNoSemicolon`.

**Cost.** In `SET v = wire--the usual`, with no space on either side of the dashes, all is the value.
