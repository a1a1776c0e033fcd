# A night computed a column for groups that an outer join drops

**Found by.** A tester who read the withdrawal of the second run.

**How it showed.** Groups with `100 DIV min(w)` were joined by `LEFT JOIN ... WHERE n IS NULL` to those that have a 0. Spark and `--no-reduce` answered, and a
night raised a division by zero.

**Cause.** Spark shuffles a table's groups before it finishes them, and its generated code then computes the column only for rows that are kept. Groups of
survivors are finished where they lie, and the join's shuffle computed every column.

**Fix.** Where groups are the left side of a left outer, semi or anti join in a reduced plan, `DeferredColumns.afterJoin` computes such columns above the join.

**Test.** `ExcludedRowsTest.aGroupOfSurvivorsComputesNoColumnThatAnOuterJoinDrops`.

**Cost.** The column's operands are shuffled in its place.

A tester who read this fix found the same error under a `HAVING`, with a window in place of the groups, and with a `RIGHT JOIN`. The fix and its test now cover those too.
