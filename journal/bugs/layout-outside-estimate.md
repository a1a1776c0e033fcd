# A lost layout was built again for a query that had been told nothing of it

**Found by.** The audit of 167f65e.

**How it showed.** One executor was killed under a reduced query, and 81 times its estimate moved.

**Cause.** Only a query that waited for a layout's first building was told its rows. Any query could then have it built eight more times.

**Fix.** Every query that uses a layout is told a figure for it first, which is twice the rows of one building. `LayoutBudget` lets each query use three buildings, which is 1.5 times that figure and
covers two losses. After a third loss, a query that is still being reduced reads its tables itself, and any other fails with `WORKERS_LOST`. The layout itself is built as often as queries ask for it.

**Test.** `FirstEstimateTest.whenALostLayoutIsBuiltAgain` and `RepeatedLossesTest.eachQueryHasTheLayoutBuiltThreeTimesAtMost`. The fault checker's `a_layouts_rows_are_told_before_they_move` now counts in CI.

A building that breaks off [counts too](broken-building-not-counted.md).

**Cost.** A reduced query survives two losses, where it survived eight. In a query's report, `layout.rows` has doubled, and is there even if nothing was built. A night's `--explain` still gives one building.
