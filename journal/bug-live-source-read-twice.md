# A database that changed between two readings lost a join's rows

**Found by.** A tester of the clients, on a Spark of their own.

**How it showed.** A JDBC table that was updated once a second, and too large for the executors' memory, was an input of a join. Every reading of it
has 200 accounts that all join. The join gave between 0 and 3, with no error.

**Cause.** Every scan was taken to give the same rows again. So a split that did not stay in memory was read again, and key filters from one reading were
applied to the partners of another. After a lost executor, the tiles' checksums failed such a query.

**Fix.** `Repeatability` trusts only files, load versions and tables that tell their version. An input that reads any other source is read once and stored.

A tester who read that fix lost the rows again through `createDataFrame(jdbc.rdd)`. A third did so with a function that asks the database for each element of a collection.
An RDD is now trusted only if it is a checkpoint or a bare collection.

**Test.** `ArbitraryChoicesTest.aSourceThatHasNoVersionIsReadOnce`.

**Cost.** Such an input is stored on two executors, and its query's first estimate is a bound. That also holds for a source that does not change and does not say so, and for a DataFrame that is made from an RDD, as PySpark's `createDataFrame` makes one on a Spark of your own.
It was not timed. The store's tables and files are not affected.
