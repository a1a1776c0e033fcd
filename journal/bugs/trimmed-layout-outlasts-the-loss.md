# After a loss, a night kept its smaller layout although the executor was replaced

**Found by.** An independent tester, with settings that leave a layout very little room.

**How it showed.** One executor was killed, and the night fitted a layout without one column. Queries that read it shuffled more than the disks could spare, and failed with `DISK_FULL`: 1 of 27, 10 of 27 and 1 of 42.

**Cause.** The night chose its layout again only after two minutes, and a query's six runs take about three seconds.

**Fix.** In part. The night chooses again as soon as more executors are there than its layout was cut for. A query that uses up its runs before the new executor has come still fails, which is a known issue. The tester's script was not run again.

**Test.** `CrampedLossTest.aNightHasItsWholeLayoutUntilALossAndThenGoesOnWithASmallerOne`.

**Cost.** One more choice of a layout for each such growth.
