# A fraction was rounded to fit a wide decimal

**Found by.** An independent tester.

**How it showed.** Over a DECIMAL(38, 0), `DELETE ... WHERE d >= :x` with 1.4 deleted the 1, and so did the literal. `d * :rate` gave 0. `big BETWEEN :big AND 1e30` took a neighbour, and `f = coalesce(:f, 0)` missed its FLOAT.

**Cause.** Spark drops places where the common type of two decimals would pass 38 digits, and [a parameter had become a decimal](parameter-meets-number-as-double.md). `MixedOperands` also let one bound of `BETWEEN` decide the type of the other.

**Fix.** A parameter whose fraction has no room stays text, which is compared exactly. Each bound meets only the value, and a constant choice is converted again for what it is compared with.

**Tried and undone.** Comparing any two decimals with their whole fractions mended the literal, but the fuzzer then found wrong answers (seeds 720, 728 and 729).
Over a DECIMAL(38, 18), Spark rounds `y * 2` to 16 places, so `y * 2 >= y` became false for a tiny `y`. [A later fix](common-type-drops-digits.md) tells such results apart.

**Test.** `TextParametersTest.aFractionIsNotRoundedToAWideColumn` and `onlyTheFirstRowMatches`.

**Cost.** A second comparison, and such a `<`, `>` or `IN` may skip no files. A product with a parameter that stays text is a DOUBLE.
