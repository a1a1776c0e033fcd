# `randomSplit` of a join's groups lost and repeated rows

**Found by.** A tester who read the fixes for random splits of maps.

**How it showed.** With an average or the clock beside each account, a quarter of the accounts were in neither split, and as many in both.

**Cause.** The rows were dealt out by a hash of all columns, and some differ from one split to the next. An earlier fix had added the bytes of maps to that hash.

**Fix.** Maps are left out of the hash, and groups are dealt out by their keys alone. Rows without such keys had [a later fix](random-split-of-changing-values.md).

**Test.** `ActionsTest.randomSplitsDoNotGoByAMapOrAnAggregateThatChanges`.

**Cost.** None.
