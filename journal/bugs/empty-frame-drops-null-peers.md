# An empty fractional RANGE frame dropped the peers of a NULL key

**Found by.** An independent tester.

**How it showed.** Over an INT key, `RANGE BETWEEN 0.2 FOLLOWING AND 0.7 FOLLOWING` counted 0 for two NULL keys. Over a DOUBLE it counted 2.

**Cause.** `RoundRangeOffsetsInwards` replaced the frame by one that is empty for every row. A NULL key has its peers, whatever the offsets.

**Fix.** The function is also computed over the peers, and a row with a NULL key takes that value.

**Test.** `FractionalFramesTest.aNullKeyHasItsPeersInThatFrame`.

**Cost.** Only such frames compute their function twice.
