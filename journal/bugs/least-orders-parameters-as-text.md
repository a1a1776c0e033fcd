# `least` and `greatest` ordered numeric parameters as text

**Found by.** An independent tester of the clients.

**How it showed.** `amount BETWEEN least(:lo, :k) AND greatest(:lo, :k)` with 900 and 1000 gave no rows for 20.

**Cause.** `MixedOperands` evaluated the constant call over its texts, and converted only the result.

**Fix.** Where such a call meets a number and all its arguments are numbers or NULL, each argument is converted. A call that meets no number stays text.

The tester also found that `to_date(ts) >= :at` drops the parameter's time of day. That is left as it is. The documents say that a parameter is converted to the type that it meets, a quoted value does the same,
and a change would make `day = :at` match nothing. `docs/reference/sql.md` now spells it out.

**Test.** `TextParametersTest.leastAndGreatestOrderByValueWhereTheyMeetANumber`.

**Cost.** A stored view with such a call changes its answer. Quoted numbers in such a call are ordered by value too, if a parameter is in the same comparison.

**Still open.** Another independent tester found that inside `coalesce`, `if`, `cast` or `round` they are still ordered as text. `TextParametersTest.leastOrdersNumbersByValueInsideAnotherCall` shows it.

**Since then.** [One rule for all implicit casts](implicit-casts-lose-digits.md) has replaced this fix.
