# The loss of the mapper of several large splits exhausted the retry budget

**Found by.** A tester who read the fix for [one large split](one-large-split.md).

**How it showed.** One executor had mapped two splits with most of a join's rows. When it was killed late in the others' fetches, the query failed with `SLACK_EXHAUSTED`.

**Cause.** What has come of a lost output is fetched again. The reserve for that covers an even share of the rows, or the largest split. But one output could hold any number of splits, and a cell
fetched all of a mapper's outputs at once. Besides, the wasted rows were reckoned from their bytes, so a split of few wide rows was charged for more rows than it had,
and might be taken to come in one piece and so get no reserve.

**Fix.** An output takes no further split once it has a 256th of the forecast tiles, or 1 MiB if that is more. A cell fetches from no more of one mapper's rows at once than the reserve covers
(`BreakableFetchLimit`). Wasted rows are counted by their blocks' headers, and a split of over 24 MiB always has the reserve. A reserve for the executors' real shares would have made `explain` and `query` disagree.

**Test.** `ChangingExecutorsTest.theEstimateCoversWhatCellsFetchFromOneMapperAtOnce`. It replaces a test that asked for a larger estimate, and also asks a real `TileFetcher` which outputs it would begin with. `RepeatedLossesTest.largeSplitsShareNoMapOutput` has the size of outputs.
With a real kill late in the fetches of 400 MB, two queries of two failed without the fix, and none of three with it. The counting by headers has no test of its own.

**Cost.** A join has up to about 256 more map outputs, and a mapper with more than its share is fetched from in several steps. Neither was timed. On a small cluster, a join with one such wide split now has the reserve in its estimate. Other estimates do not change.
