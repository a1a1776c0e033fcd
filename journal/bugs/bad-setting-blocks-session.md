# A bad value in SET blocked the session

**Found by.** An independent tester, as a lead that a developer then reproduced.

**How it showed.** `SET spark.hypercube.workers=4--four` was confirmed. Later statements failed with `BAD_OPTION`, and so did `SET` and `RESET`.

**Cause.** Dashes within a word are [part of a value](set-value-cut-at-dashes.md), since `10--20` may be meant. The value was checked only when it was read, and planning any statement reads it.

**Fix.** `HypercubeSettings.check` tries the value while the `SET` is analysed, so it is refused and nothing changes.

**Test.** `MisleadingStatementsTest.aBadValueIsRefusedAndNotSet`.

**Cost.** None. A value from `spark.conf.set` is still checked when it is read, and is undone by `spark.conf.unset`, which plans nothing.
