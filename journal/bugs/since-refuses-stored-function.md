# `--since` refused a stored function whose body it allows

**Found by.** An independent tester.

**How it showed.** `WHERE is_listed(dst)` and `ratio(sum(x), count(*))` failed with `UNCLEAR_SINCE`.

**Cause.** The rules of `since` did not look through the tag around a function's body.

**Fix.** `StoredCalls` removes the tags before any rule looks, and puts them back on top of the plan, where they still show that a definition has changed.

**Test.** `SinceExpansionsTest.aStoredFunctionIsJudgedByItsBody` and `aDataFrameStillKnowsWhichFunctionItWasBuiltOn`.

**Cost.** None.
