# A nested loop's second reading was in neither the estimate nor the report

**Found by.** A developer, by reading, after the fix for [Cartesian products](cartesian-product-outside-estimate.md).

**How it showed.** An outer join without an equality read a shuffle of 12,000 rows twice. `other_rows` was 12,003, and the bound was as low as 12,018.

**Cause.** A nested loop that keeps its unmatched broadcast rows runs its streamed input twice. The report counted one fetch. The bound allowed for the input's own rows twice, which may be far fewer than those that it fetches.

**Fix.** `CountedLoopExec` charges the second reading, by the same `FurtherFetches` as a product, so that one nested in the other counts rightly too. `ShuffleBound` adds the input's shuffles once more.

**Test.** `FirstEstimateTest.whenANestedLoopFetchesItsInputAgainForTheLoneRows`. It fails without either half of the fix.

**Cost.** The same rows move. The bound of an outer join without a key may be up to twice as high, and the second reading counts against an analyst's limit.
