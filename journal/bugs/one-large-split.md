# The loss of the mapper of one large split exhausted the retry budget

**Found by.** A tester who read the fix for [broken fetches](broken-fetch.md).

**How it showed.** One split had 3.3 of a join's 3.5 million rows. Its executor was killed when four fifths had been fetched, and the query failed with
`SLACK_EXHAUSTED`.

**Cause.** The reserve for broken fetches took every mapper to have an even share of the rows.

**Fix.** `Room` takes the largest split's share if that is more. It does not use the executors' real shares, since the estimate would then depend on where
Spark put the tasks, and `explain` could not give it.

**Test.** `ChangingExecutorsTest.theEstimateCoversFetchingOneLargeSplitTwice`.

**Cost.** On a cluster, the estimate is up to a third higher where one split has more than an executor's share, and over a million rows or 1 MiB. That was 24 MiB at first, the
largest buffer of a mapper. But a small executor has a smaller one, and writes such a split in several segments (`theEstimateCoversASplitOfSeveralSmallSegments`).
