# A RANGE offset was rounded to the type of the key

**Found by.** An independent tester.

**How it showed.** Over `DECIMAL(12, 2)`, `0.005 PRECEDING AND 0.005 FOLLOWING` included amounts 0.01 away. Over integers, a frame that ended at `0.5 PRECEDING` included the current row.

**Cause.** Spark's analyser casts each offset to the key's type. It also cuts 36 hours to a day where the key is an `INTERVAL DAY`.

**Fix.** `RoundRangeOffsetsInwards` rounds the first offset up and the last one down, before Spark's operators, the vector operators or a reduction read the frame.
A cast that the user wrote stays. Widening the key was the other option, but a decimal of 38 digits has no room, and a window would need a sort of its own.

If the rounded ends cross, as for `0.2 FOLLOWING AND 0.7 FOLLOWING`, the frame is empty. Spark allows no such RANGE frame, so it becomes a ROWS frame that lies before every partition.

**Test.** `FractionalFramesTest` compares each frame with a join.

**Cost.** A window with such an empty frame runs on Spark's operator.
