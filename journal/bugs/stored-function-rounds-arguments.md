# A stored function rounded its arguments

**Found by.** An independent tester.

**How it showed.** With the manual's `passes_on`, `slack => 0.025` was 0.03. For an INT, 4999.99 was 4999, and a DATE lost its argument's time of day. A temporary function refused all three.

**Cause.** `SqlFunction` made a bare cast, and `RefuseRoundedAssignments` knew only the casts of Spark's own functions. A rule would also come too late for a constant, which `rings` or `range` reads during analysis.

**Fix.** Each argument and default goes through `RefuseRoundedAssignments.ofArgument` before it enters the body. A result is still cast to the declared type, which may round.

Looking for the same mistake, we saw two more in the code. Without ANSI mode, a number that was too large wrapped around, also in a temporary function; it now fails as in an INSERT.
And the cast to a parameter's type looked like one that Spark had added, which our rules for exact comparisons look through. It is now marked as written.

Another tester found that intervals were still cut: for an `INTERVAL DAY`, 23 hours were 0 days, so `rings` found nothing. `CastLoss` now knows both kinds of interval.

That tester also found a regression, which had [a later fix](guarded-argument-is-checked.md). A body's subquery becomes a join, so the check of its argument also runs on rows for which an `if` skips the call.
We kept the check there, since the call would otherwise round in silence.

**Test.** `StoredFunctionsTest`.

**Cost.** An argument whose type is finer than its parameter's is checked in each row.
