# The shell did not take `SINCE VERSION` for a query

**Found by.** An independent tester of the clients.

**How it showed.** Such a query had no estimate and no limit on its rows. After Ctrl-C or a lost gateway, the shell said that it may have taken effect.

**Cause.** `since` was not among the first words of a query.

**Fix.** It is now. The gateway refuses anything but a query after the clause.

**Test.** `FailoverTest.aQuerySinceAVersionIsLimitedLikeAnyOther`.

**Cost.** None.
