# A Cartesian product fetched more rows than its estimate, and reported few of them

**Found by.** An independent tester, who compared the report with Spark's own figures.

**How it showed.** A hint or `input_file_name()` left a join of two groupings without a key to Spark. Its tasks fetched 60 million rows. The estimate was 32 million, and `other_rows` was 2.4 million.

**Cause.** A Cartesian product has a task for each pair of partitions, and each task fetches both. The bound allowed for two fetches of each row, and the report counted one.

**Fix.** Where Spark may choose a product, `ShuffleBound` multiplies each input's shuffled rows by the other input's partitions. `CountedProductExec` charges the query for the further fetches, by the true numbers of partitions, before any task starts.

**Test.** `FirstEstimateTest.whenACartesianProductFetchesEachPartitionForEveryPartner`. Without the fix, 288,000 rows were fetched under a bound of 96,000, and 24,000 were reported.

**Cost.** The same rows move. The bound of an inner join without a key that is left to Spark may be up to the number of shuffle partitions times higher, even if Spark then broadcasts an input.
The further fetches count against an analyst's limit, also where a `LIMIT` leaves some tasks unrun.
