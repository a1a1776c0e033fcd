# Sessions were not merged when grouped by their fields

**Found by.** An independent tester.

**How it showed.** `GROUP BY w.start, w.end` and `count(DISTINCT session_window(...))` gave three sessions for three rows a minute apart, where `GROUP BY w` gave one.

**Cause.** Like Spark, `MergeSessionsFirst` merged the spans only if the whole span was a key.

**Fix.** It merges them below any `GROUP BY` or `DISTINCT` that reads a span, within the groups of the other keys. It refuses a grouping that defines no sessions:
one by a column that was computed from a span earlier, one whose key mixes a span with other columns, and one that reads two spans of which neither is a key.

**Test.** `SessionWindowsTest`.

**Cost.** Those groupings ran before, on each row's own span. So did `ROLLUP (w.start)`, whose key Spark computes earlier. An aggregate over a span now sorts its rows.
