# The average of a short decimal was computed in doubles

**Found by.** An independent tester.

**How it showed.** `avg` of 8,000,000 times 999999999.99 was 999999999.999887. In groups of 160 ordinary amounts, 57 of 1,000 averages had the wrong last digit. The same values as a DECIMAL(12, 2) were right.

**Cause.** Spark's rule `DecimalAggregates` averages the unscaled values of a decimal of up to 11 digits, and that sum and quotient are doubles. It does the same over a window.

**Fix.** `KeepAveragesExact` widens the argument to 12 digits just before that rule, and narrows the result again. Excluding the rule would also have lost its exact rewrite of `sum`, on which the vector operators rely.

**Test.** `DecimalAveragesTest`. `TpcQueriesTest` now runs stock Spark without that rule, so that its averages are exact too.

**Cost.** Such an average takes as long as that of a DECIMAL(12, 2). The difference was not measured.
