# A reduced query ran a second time behind its estimate

**Found by.** The audit of `167f65e`.

**How it showed.** A window over a part of a group divided by zero, and the query ran again unreduced, with 306 times its first estimate. Killed executors and
a refused estimate started that second run too.

**Cause.** Any plan that might leave a group in part stored its result, and took any error but the engine's own for a false one. So did a single cell whose
keys or inputs might fail on a row that Spark's joins would have removed first.

**Fix.** The second run and the stored result are deleted, and no false error is risked.

- A wrong row lives from the group that was cut up to the highest condition that tests it. If a step on that way may fail, `WitnessRules` lets nothing pass that aggregate or
  window. The rest of the plan is still reduced.
- A block whose keys or inputs may fail gets a grid, which meets the error before its rows move.
- `PossibleErrors` decides what may fail. Comparisons, counts, extremes and decimals that Spark can still widen cannot. Arithmetic on integers and times cannot if `Magnitudes`
  shows, from the extremes of the layout's columns, that its result fits. Its one assumption is Spark's own for a sum of decimals, that no group has over 10^10 rows.

**Test.** `FirstEstimateTest.whenAReducedQueryMeetsAnErrorThatIsNotItsOwn`, and in `WitnessRulesTest`, `aGroupWhoseWrongValueCouldRaiseAnErrorStaysWhole` and
`aQueryWhoseEstimateIsRefusedMovesNothingAndIsNotAskedAgain`.

**Cost.** A group is computed in full if, before the last condition on it, something divides by a column, parses a string, calls an unlisted function, or adds integers
of a table that is not in the layout. [The withdrawals together](../measurements/withdrawals.md) have the figures.
