# A distinct count of sessions depended on the aggregate before it

**Found by.** An independent tester.

**How it showed.** `count(DISTINCT w)` over a `session_window` was 1 alone, but 3 after `count(DISTINCT k, w)`.

**Cause.** `MergeSessionsFirst` merged the spans of all aggregates by the columns of the first distinct one.

**Fix.** [Only the grouping's keys](session-fields-not-merged.md) decide which rows can share a session.

**Test.** `SessionWindowsTest.aGroupingSeesWholeSessionsHoweverItReadsThem` has both orders.

**Cost.** `count(DISTINCT k, w)` does not find sessions for each `k`. `GROUP BY k` does.
