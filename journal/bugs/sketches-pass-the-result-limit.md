# The sketches of many splits passed Spark's limit on results

**Found by.** The audit of `167f65e`.

**How it showed.** A ring of four filtered hops on 2,000 workers failed with `spark.driver.maxResultSize` when its table had 6,000 splits.

**Cause.** Each split reports histograms whose size grows with the workers, and one job collected them all.

**Fix.** `InputPassRunner` cuts a pass into jobs whose results take half of the limit, or an eighth of the driver's heap, and merges them between
jobs.

**Test.** `SmallDriverTest.theSketchesOfManySplitsFitTheDriver`.

**Cost.** With thousands of splits, a pass is several jobs in turn, and slots idle at the end of each.
