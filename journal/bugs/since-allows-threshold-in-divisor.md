# `--since` allowed a threshold in a divisor

**Found by.** The [check of named nights](../checks/named-nights-and-thresholds.md), which left it as it was.

**How it showed.** `try_divide(1, count(*) - 5)` is NULL at exactly five new rows, and was not refused.

**Cause.** Every division counted as plain arithmetic.

**Fix.** A division that gives NULL for 0 is refused if its divisor adds a constant to an aggregate, or is a column that was calculated from one.

**Test.** Two cases of `SinceTest.refusesATestOfAnAggregateAndNamesTheAlternatives`.

**Cost.** `try_divide(x, count(*) - 1)` is refused too.
