# The variance of huge values was NaN

**Found by.** A comparison with Spark 4.3.

**How it showed.** `var_pop` of a column that was 1e200 in every row gave NaN, and so did `covar_pop`.

**Cause.** A merge with an empty state squares the mean, which overflows, and multiplies that by a count of 0. The vector aggregates copied the formula.

**Fix.** `GuardedMoments` and the vector aggregates copy the other state if one is empty and a number is beyond 1e75. Always copying would be simpler, but would change the last
digits of ordinary results from Spark's.

**Test.** `FixedInLaterSparksTest`, and `aHugeConstantHasNoVariance` in `VectorPipelinesTest`.

**Cost.** One more test for each merge of two states.

**No bug.** `percentile` near 1e18 can fall by one binary digit as the fraction rises. Each value is within the rounding of a double of the exact one, as a floating sum is.
Against exact fractions, over 100,000 random pairs of positive neighbours from 1 to 1e19, Spark 4.1's formula was off by at most 1.23 units in the last place of the larger one. The monotonic
formula `low + f * (high - low)` was off by at most 0.75, so it rounds too, and it would change the last digit of ordinary results.
Where the squares or higher powers of the values' differences overflow, a result is still infinite or NaN.
