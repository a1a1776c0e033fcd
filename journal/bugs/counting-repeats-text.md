# The counts for an estimate made long texts for rows that a join drops

**Found by.** A tester who read the fix for counts that made arrays.

**How it showed.** A query that explodes `split(space(n))` above a join took Spark 1.3 s, and had not ended here after 60 s.

**Cause.** To learn the longest array, the count made it for every row of the table. The earlier fix knew only `sequence` and `array_repeat`.

**Fix.** It knows `space` and `repeat` too.

**Test.** `FirstEstimateTest.aRepeatedTextIsNotMadeForRowsThatAJoinDrops`.

**Cost.** Such a query has no useful bound.
