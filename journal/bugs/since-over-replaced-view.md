# since refused a DataFrame over a replaced view

**Found by.** The developer who mended `since` over stored views.

**How it showed.** `SINCE VERSION 1 FROM hunt` failed with `TABLE_CHANGED` if `hunt` was a DataFrame over a stored view that had been replaced since.

**Cause.** `since` rewrites its query at the end of analysis, but views were given their present definitions only afterwards.

**Fix.** `RefreshViewsForSince` puts the present definitions in just before that rewriting. A query with `since` that was built before the view was replaced is still refused, since its plan has been rewritten already.

**Test.** `StoredViewPlansTest.sinceFollowsANewDefinition`.

**Cost.** A remembered view of another version is analysed again for each of its uses in such a query.
