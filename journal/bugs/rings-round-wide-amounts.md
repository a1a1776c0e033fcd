# `rings()` rounded wide decimals

**Found by.** An independent tester.

**How it showed.** Over `DECIMAL(38, 8)` amounts, a tolerance of 0 gave 200 rings for 100.

**Cause.** `amount * (1 - tolerance)` needs more than 38 digits, so Spark rounds it to six places. `time + window` did the same for a wide decimal time, and `paths()` shares both.

**Fix.** Where Spark would round, `ExactBounds` computes the bound exactly and takes the nearest value of the column's own type within it.

**Test.** `everyDigitOfAWideDecimalCounts`, in `RingsTest`.

**Cost.** For such columns the bound is computed with `BigDecimal`. Other plans are unchanged.
