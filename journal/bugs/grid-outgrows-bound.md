# A later block's grid outgrew its query's bound

**Found by.** A reader of the guarantees.

**How it showed.** A query was told a bound for one worker. Its next block was planned for 216, and it failed with `SLACK_EXHAUSTED`.

**Cause.** A block was planned for the cluster of the moment, whatever the bound had reckoned with.

**Fix.** If a grid has more cells than the bound reckoned with, a dry run counts its rows. If it copies them too often, the block gets the smaller grid.
A broadcast goes to every executor that runs a task, and can still pass the bound. That remains the known issue `grown-cluster-exhausts-bound`.

**Cost.** One more pass over the inputs, and perhaps fewer cells, but only after the cluster has grown.

**Test.** `FirstEstimateTest.aQueryKeepsToItsBoundAlthoughTheClusterGrows`. The test that expected this same query to be refused is gone, and `soDoesOneThatBroadcasts` now reaches the refusal.
