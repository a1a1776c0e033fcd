# An analyst could run shell commands on the executors through an argument of `rings`

**Found by.** The audit of `167f65e`.

**How it showed.** A struct whose field's name held a subquery with `TRANSFORM ... USING` was given as `window`, and the command ran.

**Cause.** `rings` printed its arguments into SQL, and parsed that with a parser that no guard watched. Spark does not escape a struct's
field names when it prints a literal. Nor does it escape a variant, so `session_state` had the same flaw: a variable's value, which may come
from a table, became SQL in the statement that restores it after a failover.

**Fix.** `RingSearch` builds its plan from expressions, and `window` takes only intervals, numbers and text. `session_state` gives a variant
as hexadecimal text. On a secure gateway, `AnalysedPlanGuard` refuses an analyst's analysed plan if it has a `TRANSFORM` or reads a path outside
their results, however it was made.

**Test.** `test_the_window_of_rings_is_not_read_as_sql` and `test_a_plan_that_no_parser_has_checked_runs_no_command_and_reads_no_path`
with the stock client, `RingsTest.aColumnsNameIsNeverReadAsSql`, and `ProceduresTest.aVariablesValueIsNeverRestoredAsSql`.

**Cost.** An analyst can no longer query an operator's global view that runs a program or reads a path.
