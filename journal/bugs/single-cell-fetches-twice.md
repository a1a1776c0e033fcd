# A full join had a single cell fetch its input twice

**Found by.** The audit of `167f65e`.

**How it showed.** In a night, a `FULL JOIN` without an equality shuffled twice its block's estimate. On a cluster, two such joins failed with `SLACK_EXHAUSTED`, without any fault.

**Cause.** Spark's nested loop reads one side twice, and so does a range partitioning. Each reading fetched the survivors again, and was charged to the cell.

**Fix.** `ShuffleBeforeRereadingJoin` treats survivors that one task gathers as it treats a block. They pass through a shuffle of one partition, and are fetched once.

**Test.** `FirstEstimateTest.whenAFullJoinReadsASingleCellsInputTwice`.

**Cost.** Those rows are written and read once more, and count among the query's `other_rows`.
