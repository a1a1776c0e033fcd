# A variable's value hid the rest of its line

**Found by.** An independent tester.

**How it showed.** After `SET cap=2--the limit`, the condition `id > ${cap} AND id < 5` silently lost its second half. `5-${n}` gave 5 where `n` was -1.

**Cause.** [Dashes within a word are a part of a value](set-value-cut-at-dashes.md), and pasted outside quotes they begin a comment.

**Fix.** `TextVariables` lexes the finished statement. It refuses a value that has a part in the opening of a comment, if that comment holds other text than the value's.

**Test.** `MisleadingStatementsTest.aValueHidesNoPartOfItsStatementInAComment`.

**Cost.** A variable can no longer switch a line off by holding `--`. A statement with variables is lexed once more.
