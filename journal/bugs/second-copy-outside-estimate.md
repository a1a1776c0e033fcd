# The second copy of a shuffle's stored input was in no estimate

**Found by.** A reader of the limits in the guarantees.

**How it showed.** A left join of rows from a function that is not deterministic was told 2,000 rows. It shuffled those, and had first copied each of them to a second executor.

**Cause.** `ShuffleBound` did not know that on a cluster [a shuffle with checksums](random-shuffle-loses-rows.md) stores its input twice.

**Fix.** On a cluster, the bound doubles each of Spark's shuffles whose rows are not repeatable, or come from an aggregate that gives a double. The checksums are chosen later, in the physical plan, so the bound errs on the high side.

**Test.** `StoredInputsTest.theSecondCopyOfAShufflesInputIsInTheEstimate`, for a join and for a grouping below one.

**Cost.** Such a query's bound and its `most_rows_after_joins` are up to twice as high, also where a sort makes the copy needless. A bound refuses nobody.

## Nor was it counted

That left join reported 2,000 other rows where 4,000 had moved, and a query could move twice its analyst's limit.

**Fix.** With more than one executor, `CountOtherRows` adds the rows of such a shuffle once more. Under a limit, each map task charges its rows when it has stored them, before it copies them.

**Test.** The test above now asks for the exact count, and holds that to 1.5 times the estimate. `StoredInputsTest.andCountsAgainstALimitBeforeItIsMade` covers the limit.

**Cost.** Under a limit, a round trip for each map task. A query that was within its limit only because the copies were free is now refused. A copy that is made again after a loss is not counted.
