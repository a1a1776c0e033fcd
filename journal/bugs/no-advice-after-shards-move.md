# After shards had moved, nothing was balanced for up to a minute

**Found by.** An independent tester, by reading the change that added spare shards. It was in no release.

**How it showed.** It was not reproduced. A move takes about 22 s at full size, and the next generation would then have had no advice and no new spares for 44 s more.

**Cause.** Only a layout's review started the balancer, and for 6 s at a time. A review waits for the move that it begins, and then rests twice as long.

**Fix.** A generation that has a predecessor is tended as soon as it is built, and every generation for as long as its layout is in use.

**Test.** None fails without the fix, since a small layout's move takes a second. `let_return` of `faults/run spares` and `SpareShardsTest` show that spares follow a move.

**Cost.** None was measured.
