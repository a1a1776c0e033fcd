# A cached DataFrame with a draw over a join of files was computed again if a query used it twice

**Found by.** A developer who read [the fix for caches of removed results](cache-outlives-result.md).

**How it showed.** The union of such a DataFrame with itself did not read the cache. So its `rand()` was drawn again, for rows in another order.

**Cause.** `ShareChoicesOverJoin` leaves alone what is cached, but it asked the cache before later rules had marked the plan's files and its chains of
floating sums. The cache knows a plan only with those marks.

**Fix.** `PlanInternals.isCached` first applies the normalisation rules that come after the one that asks.

**Test.** `EmbeddedDriverTest.aCachedDrawOverAJoinOfFilesIsReadFromTheCacheByBothUses`.

**Cost.** While anything is cached, such a query takes a little longer to plan.
