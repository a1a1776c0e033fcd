# A database that changed between two readings lost a join's rows

**Found by.** A tester of the clients, on a Spark of their own.

**How it showed.** A JDBC table that was updated once a second, and too large for the executors' memory, was an input of a join. Every reading of it
has 200 accounts that all join. The join gave between 0 and 3, with no error.

**Cause.** Every scan was taken to give the same rows again. So a split that did not stay in memory was read again, and key filters from one reading were
applied to the partners of another. After a lost executor, the tiles' checksums failed such a query.

**Fix.** `Repeatability` trusts only files, load versions and tables that tell their version. An input that reads any other source is read once and stored.

A tester who read that fix lost the rows again through `createDataFrame(jdbc.rdd)`. An RDD is now trusted only if all its rows come from collections, Spark's scans of files, and checkpoints.

A third tester lost rows with a function that asks the database for each element of a collection. So the rows of every RDD are kept, on disk if need be, for all of a join's passes.
They have one copy, and so are read again after a loss, and [held to their first reading](two-readings-of-an-rdd.md). We tried storing every RDD on two executors, and undid that:
such an input cannot be counted beforehand, so every query of a DataFrame that PySpark has made from a list would have had an estimate of 10^15.

**Test.** `ArbitraryChoicesTest.aSourceThatHasNoVersionIsReadOnce` and `whatAnRddsFunctionGivesIsKeptForAllPasses`.

**Cost.** Such an input is stored on two executors, and its query's first estimate is 10^15, since no count would hold for the next reading. That also holds for a source that does not change and does not say so.
It was not timed. The store's tables and files are not affected.
