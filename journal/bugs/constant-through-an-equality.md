# A constant that came through an equality escaped the bounds

**Found by.** A developer who read [the fix for constants behind aliases](constants-escape-the-bounds.md).

**How it showed.** Beside `s = 'x'`, a filter on four nested `repeat(s, 60)` became a literal of 13 MB in the plan. Two more fit in no heap.

**Cause.** Each call was judged small for a column. The optimiser then put the constant in the column's place, and folded them all.

**Fix.** Spark has many ways to learn that a column is a constant, so none is followed. `LeaveLargeConstantsToTasks` counts the calls that may
make a value grow, also through aliases and CTEs, and bounds each after the eighth step. A call such as `repeat` or `replace` counts as three.

**Test.** `norDoesOneThatComesThroughAnEquality`, in `ValueLimitsTest`.

**Cost.** The last calls of a long chain of string functions are measured for each row. By the code, a chain that is written to start from a large literal,
or to lose its count in the later branches of unions, can still be folded. It belongs with the plans of `doubling-plan-fills-gateway`.
