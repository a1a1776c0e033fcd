# The bounds on computed values refused or broke queries that Spark answers

**Found by.** A developer who met the first of these, and then a comparison of about a hundred queries with Spark alone.

**How it showed.** There were four kinds.

| Query | Failure | Cause |
|---|---|---|
| `VALUES (repeat(' ', 2000000))`, and large constants in `range`, `LIMIT`, `PIVOT`, schemas and percentiles | Refused as no constant | A constant of over 1 MiB was not foldable, even in analysis |
| `LIMIT size(sequence(1, 5000))` | An internal error | A `BoundedCall` was never folded, however small |
| `repeat(variable, column)` | Task not serializable | Nor were its arguments, and Spark cannot send a variable to a task |
| A lambda over local rows that makes and drops a value for each element | `OUT_OF_MEMORY` | Each was charged as if it were kept |

**Cause.** [The bounds](constant-crashes-gateway.md) changed what Spark may assume of an expression, and counted too much.

**Fix.** A `BoundedCall` is as foldable as its call during analysis, where the budget still refuses what cannot fit. `LeaveLargeConstantsToTasks` then keeps the
large ones from the optimiser, and replaces variables by their values. A small one is folded. What a measured step has charged on the way is refunded.

**Test.** `ValueLimitsTest`. Its four constants that fit nowhere are still refused, now with `OUT_OF_MEMORY` in place of `BAD_SQL`.

**Cost.** A gateway again computes a large constant where SQL demands one, within its budget. A pad to a huge length with an empty filler was still refused, which was [mended later](empty-pad-refused.md).
