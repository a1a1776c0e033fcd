# One large constant crashed a gateway

**Found by.** The audit of `167f65e`.

**How it showed.** `SELECT size(sequence(1L, 1000000000L))` from any analyst exhausted a gateway's heap, and failed everybody's queries there.

**Cause.** Spark computes on the driver whatever reads no table, however large it is. It does so in dozens of places: constant folding,
`VALUES` and projections over it, `LIMIT`, `IDENTIFIER`, variables, and the checks of many functions' arguments.

**Fix.** The bound is in the expressions, so it holds wherever they are evaluated. `ValueLimitsExtension` puts it there as each call is resolved.

- A call that may be large becomes a `BoundedCall`. `ValueSizes` forecasts `sequence`, `repeat`, the pads and their kin from their arguments,
  and the `ValueBudget` refuses what cannot fit with `OUT_OF_MEMORY` before it is made. A call that is known to be small stays as it was.
- A constant of over 1 MiB is not foldable. Tasks compute it, once each. Where SQL demands a constant, Spark refused it, which was [mended later](bounds-refuse-ordinary-queries.md).
- Each result of a lambda, and each string that is computed from local rows, is measured once it is made (`MeasuredValue`). That stops what doubles step by step.

**Test.** `EmbeddedDriverTest` and `ValueLimitsTest`. `CrashingQueries` needed a gateway to crash, and now has an operator's `reflect` do it.

**Cost.** The planning of one query may compute an eighth of the heap in all, and one value on a driver may take a sixteenth, so some queries over
`VALUES` that just fitted are refused. A call such as `repeat(s, n)` with a column for `n` boxes its arguments. The size of a plan itself has no bound:
one that doubles with each nested view or alias can still exhaust a heap, and is left to the quarantine.
