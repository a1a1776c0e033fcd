# A null-safe comparison with a subquery failed in a join

**Found by.** An independent tester.

**How it showed.** `o.id <=> (SELECT count(x) FROM u)` within a correlated aggregate failed with "Subquery has not finished", as it does on Spark alone.

**Cause.** The comparison becomes a join's condition. Spark makes no keys of an `=` of which one side reads no column, but lacks that check for `<=>`.
It then shuffles by the subquery, and evaluates a copy of it that has not run.

**Fix.** `KeepTotalsOutOfJoinKeys` hides such a comparison in an ON clause or where it reads the outer row, so that it stays an ordinary condition.

**Test.** `ValidQueriesTest.aNullSafeComparisonWithATotal`.

**Cost.** An outer join with no other key becomes a nested loop, as it does with `=`. It was not timed.
