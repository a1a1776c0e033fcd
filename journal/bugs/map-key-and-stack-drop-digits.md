# `map_contains_key` and `stack` dropped digits

**Found by.** An independent tester.

**How it showed.** `map_contains_key(map(1.4, 1), d)` was true for a DECIMAL(38, 0) of 1. `stack(2, x * :rate, account)` rounded a long decimal to a DOUBLE.

**Cause.** `KeepDigitsOfDecimals` did not know the function. `WidenParameterResults` falls back to DOUBLE, and cast the other cells without a check.

**Fix.** The keys are compared as `NumberKey`s. In `stack`, a decimal that is no parameter's result is refused if the DOUBLE cannot hold it.

**Test.** `TextAndDecimalsTest.aFractionIsNotRoundedToAWideDecimal` and `TextParametersTest.aLongDecimalThatIsStackedWithAResultIsNotRounded`.

**Cost.** Such a look-up builds a string for each key of the map. No time was measured.
