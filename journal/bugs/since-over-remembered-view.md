# `since` over a remembered stored view gave all tuples

**Found by.** An independent tester, in the fix for [remembered views](remembered-view-keeps-old-definition.md), before it landed.

**How it showed.** A DataFrame's temporary view read a stored view. Once any other version was published, `since` over it gave the old tuples too, twice for a self-join and three times for `rings`. With `EXISTS` a new tuple was missing.

**Cause.** `since` splits a view's query into branches during analysis, and each branch keeps the view's mark. `ViewBinding` put the whole view in the place of each.

**Fix.** The mark also has a digest of the view's text and its tables' names. A query that `since` has rewritten is kept while the digest is the same, and is `TABLE_CHANGED` otherwise. So is a view that had no table and now has one, in any query that uses `since`. Dropping the mark would have been shorter, but would read a replaced view's old definition.

**Test.** `StoredViewPlansTest`.

**Cost.** Such a DataFrame must be built again after its view is replaced. To follow the new definition, `since` would have to be expanded after binding.
