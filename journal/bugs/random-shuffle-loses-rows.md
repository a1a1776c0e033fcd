# A lost executor lost and repeated rows that were shuffled by a random value

**Found by.** The audit of `167f65e`.

**How it showed.** Where `rand()` after one of Spark's shuffles decided the next one, a query that lost an executor gave 200,000 rows with
193,968 distinct ids, and was marked complete.

**Cause.** A map task that runs again gets its rows in another order, and sends them to other reducers. `SortBeforeRandomValues` prevented
that only above our operators. It also overlooked map columns, samples, the ties of a window or a top-N, and values that are drawn before a
shuffle into one partition.

**Fix.** The extension of fixes applies the rule everywhere. The rule covers those cases, and breaks the last ties by the values' bytes.
Above a user's function that is not deterministic, or a LIMIT without an order, `ChecksumUnrepeatableShuffles` turns Spark's checksums on
for the shuffles. It does the same where a shuffle's key comes from an aggregate that depends on the order of its rows, such as a sum of
doubles. Declaring those stages indeterminate was the other choice, but Spark would then run a whole join again after any loss, although
nothing had changed.

**Test.** `ArbitraryChoicesTest.soDoThoseThatComeFromAShuffleOfSparks` kills an executor, and each of its cases lost ids without the fix.
`SparkFixesTest.whatIsShuffledDoesNotDependOnTheOrderInWhichRowsArrive` and `onlyShufflesThatMayComeOutOtherwiseHaveChecksums` have the
other cases.

**A second reader** found three faults in that. With checksums alone, one lost executor failed `ORDER BY` a sum of doubles. A key that was looked up by a join on
`any_value` had no checksums, and 200,000 ids came out as 188,643. And the new sort renumbered sorted rows that had been coalesced. So the input of a shuffle with
checksums is now stored on two executors (`StoredMapInputRdd`), a join or a top-N passes on that its key may vary, and rows in a hidden order, an RDD's among them,
are stored and not sorted. The tests are `ArbitraryChoicesTest.soDoResultsWhosePlaceDependsOnTheOrderOfAnAggregatesRows` and `SparkFixesTest.soAreRowsWhoseOrderIsHidden`.

**Cost.** Such rows are sorted, so a seeded `rand()` or sample between two shuffles has other values than in stock Spark. On a cluster, the input of a shuffle with
checksums is also written to two disks, and those copies were [at first](second-copy-outside-estimate.md) in no estimate. If both are lost, the query may fail with `WORKERS_LOST`.
