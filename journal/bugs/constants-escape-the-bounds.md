# Two kinds of constant escaped the bounds, and crashed a gateway

**Found by.** A developer who read [the bounds](constant-crashes-gateway.md).

**How it showed.** Six nested `repeat(s, 60)` over `(SELECT 'x' AS s FROM range(1))` exhausted a driver's heap. So did two nested `transform` in the default of a `DECLARE`.

**Cause.** Each `repeat` was judged small for a column, and the optimiser then put the constant in the column's place and folded them all.
A `DECLARE` computes its value after planning, and only planning had a budget for the sum of its values.

**Fix.** `LeaveLargeConstantsToTasks` follows the aliases of constants, also through CTEs, and bounds each call over them that may grow. The default of a
`DECLARE` is measured as one step, which has a budget of its own.

**Test.** `ValueLimitsTest`.

**Cost.** A variable's default may take a sixteenth of the heap. A call over a column that only may be a constant, as after a union, is measured in the tasks.

**What stays open.** The size of a plan has no bound, which is `doubling-plan-fills-gateway`. A forecast would refuse ordinary chains of aliases that Spark never expands, and
Spark has no hook inside the rules that expand them. A constant that reaches a call only through an equality was [bounded later](constant-through-an-equality.md).
A forecast can keep a filter from being pushed down without refusing anything, and `KeepFilterAboveDoubling` now does that. Views double during analysis, before any rule of ours sees them.
