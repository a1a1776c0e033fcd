# A RANGE frame's offset was rounded to the key's type

**Found by.** An independent tester.

**How it showed.** Over `DECIMAL(12, 2)`, `RANGE BETWEEN 0.005 PRECEDING AND 0.005 FOLLOWING` took in amounts 0.01 away. Over integers, a frame that ends at `0.5 PRECEDING` had the current row.

**Cause.** Spark casts each offset to the key's type, and that cast may round outwards.

**Fix.** `RoundRangeOffsetsInwards` rounds the lower offset up and the upper one down, which keeps exactly the same keys.

**Test.** `ValidQueriesTest.anOffsetThatIsFinerThanItsKey`.

**Cost.** A frame that no key can fall in, such as 0.3 to 0.7 FOLLOWING over integers, is refused, since Spark has no frame whose ends cross.
