# A long sliding frame of doubles was neither exact nor rounded as in Spark

**Found by.** [An independent tester](../checks/pairs-frames-and-folds.md#what-broke).

**How it showed.** Over 1,101 rows of ones among huge values that cancel, the sum was 1,075, Spark's 93, and the exact one 1,095. A variance that overflows was NaN.

**Cause.** Frames of over 1,024 rows were added in blocks, which is another order than Spark's.

**Fix.** `ExactMoments` keeps such a frame's sum, and the sum of its squares, as integers of any length. Rows are added and removed without rounding. So each result is either Spark's, bit for bit, or the exact one rounded.
Going back to Spark's order where values cancel would have given its 93, and quadratic time for any account whose flows net out.

**Test.** `VectorPipelinesTest.aLongSlidingFrameOfDoublesIsRoundedOnce`.

**Cost.** Over 2 million rows in frames of 5,000, in two runs of each build on a busy machine, a warm sum took 1.07 and 1.21 s, against 1.23 and 0.98 before. A standard deviation took 1.66 and 1.70 s, against 1.50 and 1.26.
