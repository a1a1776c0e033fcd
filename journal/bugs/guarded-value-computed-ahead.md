# A guarded division was computed ahead of its guard

**Found by.** An independent tester.

**How it showed.** As a selected value, `got <> 0 AND sent / got > 0.9 AND sent / got < 1.1` failed with `DIVIDE_BY_ZERO`.

**Cause.** Spark's generated code first computes each value that occurs twice, and does not count AND and OR as branches. Its optimiser does the same with the operand of a `BETWEEN`.

**Fix.** `KeepGuardsFirst` marks the right operand of an AND or OR as a branch, if it has such a value and that value may fail.

Spark's setting `subexpressionElimination.skipForShortcutExpr` answers the first query too. By its source, it skips only part of a longer chain, does nothing for `BETWEEN`, and computes the branches of a `CASE` ahead if that is the left operand.
A grouping whose key has an AND or an OR is left as it was, since a tester showed that the mark keeps Spark from matching a key that is selected in the other order.

**Test.** `ValidQueriesTest.aRepeatedDivisionThatAnOperandGuards`.

**Cost.** Such a value may be computed once for each use. This was not measured.
