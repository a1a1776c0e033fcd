# A rounded choice did not equal itself

**Found by.** An independent tester.

**How it showed.** Over a DECIMAL(38, 2), `if(c, m, m * 2.93) = (SELECT max(...))` of the same choice found nothing, and a `DELETE` with `<` removed the maximum. One product in a `UNION` let the stored values of another branch be rounded.
`coalesce(d, x)` was refused under `BETWEEN`, `IS NULL` and `round`, where its rounding changes nothing.

**Cause.** A product is rounded to the places of the amounts beside it where the choice is a result, but a comparison looked through the choice at the unrounded product. A column counted as a product if any of its branches was one.

**Fix.** A comparison keeps the cast of a branch that a result would round. A cast may round only if no stored value or constant with more places reaches it.
`BETWEEN` and tests for NULL look through a choice, and `round` or a cast to the choice's own places drops the check.

**Test.** `TextAndDecimalsTest.aRoundedChoiceEqualsItself`, and new cases of that class's other tests.

**Cost.** A column that mixes products with stored values of more places is checked whole, so a product in it may be refused. No time was measured.

**Since then.** [One rule for all implicit casts](implicit-casts-lose-digits.md) has replaced this fix.
