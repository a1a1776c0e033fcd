# `amount * :rate` broke a recursive WITH and `stack`

**Found by.** An independent tester.

**How it showed.** Queries that had run were refused for their types, once [parameters became decimals](parameter-meets-number-as-double.md).

**Cause.** Every such product used to be a DOUBLE. Now each has a decimal type of its own, and Spark widens neither the cells of `stack` nor the first part of a recursion.

**Fix.** `WidenParameterResults` casts a column of `stack` that has such a result to its common type. It resolves a recursion once on trial, and again from a DOUBLE only if the step needs a wider type, so an account number that is passed on keeps its digits.

**Still open.** Other functions that widen no types, such as `aggregate` and `array_append`.

**Test.** `TextParametersTest.aRecursionMayStartFromItsResult` and `itsResultsMayBeStacked`.

**Cost.** Such a recursion is analysed at least twice. No time was measured.
