# One loss could exhaust a single cell whose second fetch was still under way

**Found by.** Reading, in a search for ways in which one loss can give `SLACK_EXHAUSTED`.

**How it showed.** Only in the test that forces it: the third request for a cell's rows was refused, although a living executor was fetching them.

**Cause.** An executor counted as having the rows only once they had come. After a loss that takes as long as building the layout again. If another task of the stage meanwhile misses a shuffle,
Spark starts the cell's task again and lets the old attempt run on. The new one found both fetches spent, and nobody to be sent to.

**Fix.** It is sent to the executor that is fetching, where it waits for that fetch and reads what has been kept.

**Test.** `FetchedSurvivorsTest.aTaskThatIsStartedBesideTheCellsLastFetchIsSentToWaitForIt` covers the driver's part.

**Cost.** None in a calm run.
