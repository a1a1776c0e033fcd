# A lost executor lost and repeated rows that were shuffled by a random value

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

**Cost.** Such rows are sorted, so a seeded `rand()` or sample between two shuffles has other values than in stock Spark. A query with
checksums may fail after a loss, with Spark's message about indeterminate output. `ORDER BY` a sum of doubles is such a query.
