# Some values beside a wide decimal were still rounded, and some good queries failed

**Found by.** An independent tester, who tried [the fix for long decimals](common-type-drops-digits.md).

**How it showed.** `HAVING sum(m) = sum(r)` matched a neighbour if `CAST(sum(r) AS DECIMAL(38, 2))` was selected, and a `DELETE` over that subquery took its row. `map(d, 7)['1.4']` found the key 1.
Some queries that Spark answers failed: a product chosen against `0.0000` or by `max_by`, `map_contains_key` in `VALUES`, and a subscript under a `GROUP BY` of its cast.
The last two rows below were found while the others were fixed.

| Cause | Fix |
|---|---|
| A grouped query replaced the cast inside `CoercedOperand` by an equal column or key | The cast's operand is wrapped too. A key that can be computed from other keys no longer keeps a cast from being mended |
| The test of a subscript or a `PIVOT`'s value knew only plain numbers, and computed them three times, so it skipped random ones | `NullIfRounded` computes the value once, and reads texts, arrays and structs |
| A column that mixes products and stored values passed for a product once it was cast, rounded or added to | `DerivedValues` looks below those operators |
| It counted a constant's trailing zeros, and arguments that only select, as the second of `max_by` does | Neither counts |
| `map_contains_key` became a lambda, which `VALUES` does not take for a constant | `NumberKeys` needs no lambda |
| A subscript's test read a column that the grouping had dropped | A cast between integers needs no test in ANSI mode |
| A recursion's step was cast to the type of its first part without a check | It is checked as a union is |
| A `RANGE` offset over a wide decimal was marked as written before it could be rounded inwards | The two rules changed places |

**Still open.** `DerivedValues` does not know which part of an array or a struct is taken out, or what a lambda makes of its input. Looking into those below arithmetic was tried.
It refused `struct(r * 0.93 AS a, r).a + 1` and `transform(rates, x -> x * 0.93)[0]::DECIMAL(20, 4)`, which worked, so it was taken back. A stored value can therefore still be rounded there.
Without arithmetic above it, the product is refused, as before. A full fix has to follow each field through every function on collections.

**Test.** `TextAndDecimalsTest.neitherDoesAnEqualCastOrAQuoteRoundAFraction`, `keepingDigitsFailsNoGoodQuery`, and new cases of that class's other tests. The open cases are its two marked tests,
which are expected to fail.

**Cost.** `SELECT d = f ... GROUP BY d, CAST(f AS DECIMAL(38))` is now refused, since `f` is not grouped. Spark accepts it only because it rounds `f`.
A recursion that halves a DECIMAL(38, 0) fails at its first fraction. A query that compares a wide decimal with a finer one has a new digest. No time was measured.

**Since then.** [One rule for all implicit casts](implicit-casts-lose-digits.md) has replaced this fix.
