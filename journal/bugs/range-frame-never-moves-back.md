# A frame of months or days had the wrong rows

**Found by.** Two independent testers.

**How it showed.** `RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND CURRENT ROW` counted 674 rows for 697 at the end of March. A frame of a day lost rows when the clocks went back.

**Cause.** Spark's window and ours moved a frame's ends only forwards. But a day that the month lacks is clamped while the time of day is kept, so a later row can have an
earlier bound. Days do the same in a zone whose clocks change.

**Fix.** `RangeBounds` says which bounds may move back. The vector window then searches backwards too, and each of its aggregators begins anew where an end has moved back.
Spark's frames are final classes, so `RestartingFrames` wraps them and prepares them again at such a row. A rewrite as a range join would have made the work quadratic.

**Test.** `IntervalFramesTest` compares both operators with the join, for months, years, days, both directions and half-unbounded frames.
A pandas function was compared once, since the suite has no Python worker with pandas.

**Cost.** Spark's operator computes such a bound twice for each row, and reads the partition again from its start about ten times for each year of keys.
