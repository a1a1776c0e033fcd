# A floating window rounded exact times

**Found by.** An independent tester.

**How it showed.** Over BIGINT nanoseconds, `rings` with `window => 1e9` found a ring that lay outside the window.

**Cause.** The sum of a time and a DOUBLE is a DOUBLE, which tells today's times apart only to 256 nanoseconds.

**Fix.** Over whole or decimal times, `ExactBounds.spanOver` turns a floating or quoted window into an exact number with the times' places.

**Test.** Four cases with a `window` in `RingsTest`.

**Cost.** None.
