# Implicit casts lost digits and times, and our own rules made it worse

**How it showed.** Over a DECIMAL(38, 2), `DELETE ... WHERE least(cap, amount * 0.015) < amount * 0.015` emptied a table that should have kept 9 rows. Stock Spark was right there.
`day >= :at` dropped the time of day, `coalesce(score, :limit)` rounded a parameter to a FLOAT, and without ANSI mode `'2.0' IN (1, 2)` was false.

**Cause.** The [earlier](common-type-drops-digits.md) [fixes](wide-decimal-still-rounded.md) kept Spark's common type, which drops places. They made comparisons exact, and let a choice round where they
traced its value to a product. So one side of a comparison was rounded and the other was not. Each exception needed to know where a value came from, and each new path through a plan was a new bug.
They also ran after the analysis, when Spark had already taken an implicit cast for an equal written one.

## Options

| Option | Outcome |
|---|---|
| More exceptions | In 600 random queries against exact arithmetic, the old rules gave 11 wrong answers and 34 refusals |
| `retainFractionDigitsOnTruncate`, with exact `+`, `-` and `*` | None and none, in an experiment with those queries. **Chosen** |
| That setting alone | Spark rounds `y * 2` to 16 places for a DECIMAL(38, 18), so an exact `y * 2 >= y` is false for a tiny `y` |
| `allowPrecisionLoss=false` for every operation | Not run. The product of two DECIMAL(38, 18) would have two whole digits |
| That flag for single operations, as in the experiment | It cannot give a longer product or a quotient its operand's places, so `y * z = y` would be false for `z = 1`. Subclasses that override the result's type can |
| `NumberKey` for every comparison whose common type may overflow | Never fails, but `amount > amount * 0.9` over a DECIMAL(38, 2) would lose its kernel and its bounds. Keys are kept for texts, and for common types with fewer than 16 whole digits |
| Widening a DATE to a TIMESTAMP beside a text with a time | `day >= :at AND ts >= :at` would lose rows. The text has two readings, so it is refused |

## The fix

- `CastLoss` is the one place that knows what a cast loses. `Unrounded`, `NullIfRounded` and the check of a `PIVOT` ask it.
- `ExactCoercion` runs in the analyser's pass that adds the cast, and never changes a result's type, since the casts above have been chosen by then.
  A quoted numeral in a choice does change the type, so it waits before the analysis, as a parameter does.
- `CompareInOwnType` is only an optimisation. In the analyser it would have changed the names of columns.
- The setting turns a lost place into an overflow, which is NULL without ANSI mode. So these casts, and the arithmetic that got more places, always run in ANSI mode.
- An assignment that would drop a place is refused too. That departs from standard SQL, which rounds to the column. `RefuseRoundedAssignments` is the whole of that decision.
- `NumeralOrder` orders parameters by value where they are a call's own operands. Elsewhere it traces the ordered texts to constants, and refuses the query if the two orders differ.

Reading the experiment found more holes. Without ANSI mode, every text that was no number had one key, so `'b' IN ('a', 1)` held. `date(x)` and `string(x)` passed for implicit casts.
`day <= text` skipped the check of an offset along with that of the time. A DOUBLE that Spark had made of a text and a decimal hid the rounding of the next decimal that it met.

**Not a bug.** `SELECT w > 1 ... GROUP BY CAST(w AS INT)` stays refused. The texts `'1'` and `'1.4'` share a group and differ in the result.

**Test.** `ExactDecimalFuzzTest` checks filters, joins, lists, subqueries, set operations and values against `BigDecimal`, with ANSI mode on and off, and shows that stock Spark fails it.
`TextAndDecimalsTest` and `TextParametersTest` have the single cases, and the changes to tables.

**Cost.** Some results have more places, and fewer whole digits. A recursion that multiplies a wide decimal needs a cast. So does `if(t = 0, 9999, 1 / t)` over a DECIMAL(38, 2), because Spark gives the quotient 35 places.
Mending either would round again. A text column beside a decimal or a date is now parsed by us for each row. `aggregate` and `array_append` still refuse a parameter's product beside another type, as they do a literal's.
