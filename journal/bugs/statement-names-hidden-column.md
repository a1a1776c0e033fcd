# An `UPDATE` or a `MERGE` that named `_version` failed

**Found by.** An independent tester. The test for it found the failure of `BETWEEN`.

**How it showed.** `UPDATE ... WHERE _version = 3` gave an internal error, and `SET _version = 1L` succeeded without effect. A condition with a computed operand before `BETWEEN` gave an internal error too.

**Cause.** Spark added the hidden columns to the table's output, and then took them for columns to write. Its search for matching files cannot see hidden columns beside a subquery, nor an operand that it computes once for two uses.

**Fix.** `HiddenColumnRules` has the statement rewritten before the columns are added, and refuses to set one. `FileSearchRule` inlines such operands, and drops a search that would lose a hidden column.

**Test.** `ChangesTest.aStatementMayReadTheHiddenColumns`, `butItCannotSetThem` and `aConditionMayUseAComputedOperandTwice`.

**Cost.** A statement whose search is dropped rewrites every file that its simple conditions do not rule out.
