# Sessions were not merged when grouped by their fields

**Found by.** An independent tester who read [the fix for sessions](bug-session-window-taken-for-a-key.md).

**How it showed.** Three rows a minute apart gave three sessions under `GROUP BY w.start, w.end` or `count(DISTINCT w)`, and one under `GROUP BY w`.

**Cause.** `MergeSessionsFirst`, like Spark, looked only for the bare session among the keys.

**Fix.** It also merges for a key that is computed from the session alone, and for the argument of a DISTINCT aggregate.

**Test.** `SessionWindowsTest.aFieldOfTheSessionOrADistinctCountGroupsByItToo`.

**Cost.** Those queries now sort their rows, as other queries of sessions do. A field that an inner SELECT takes before any grouping is still that of the row's own span, since no keys are known there.
