# A RANGE offset lost its unit, or was added as a FLOAT

**Found by.** An independent tester, as a lead that a developer then reproduced.

**How it showed.** Over a BIGINT key, `INTERVAL 2 HOUR PRECEDING` meant 2. Over `INTERVAL DAY TO SECOND`, `2 PRECEDING` meant two seconds. Over FLOATs near 2^24, a frame that ended at `1 PRECEDING` included some rows themselves.

**Cause.** Spark casts each offset to the key's type, and adds it in that type. In a join, `key - 1` is a DOUBLE.

**Fix.** `MatchRangeOffsetsToKey` refuses both guesses of a unit, as Spark does for a DOUBLE key. Nothing tells whether a number counts seconds or days. It makes a FLOAT key a DOUBLE unless all the offsets are FLOATs.
We first read the offset as a DOUBLE too, exactly as a join does. A stored 1.1 then lay beyond `1.1 FOLLOWING` from 0, and four statements of Spark's `window_part2.sql` failed. So the offset is still rounded as the keys were.

**Test.** `FractionalFramesTest.aUnitOfTimeIsNotGuessed`, and `theKeyMayBeAFloat`, which compares each frame with a join.

**Cost.** A query for which the guess was right, such as `INTERVAL 60 SECOND` over `unix_seconds(ts)`, must now say `60`. A widened window may need a sort of its own.
