# A scan of a result lacked the fixes of a table's scan

**Found by.** A review of the code.

**How it showed.** By the code, a result was read by Spark's own Parquet format. That skips rows by filters whose dates and text it has altered, lets a session change what a file means, and reports damage without a code.

**Cause.** The store's readers and their settings served only tables.

**Fix.** `ResultFileFormat` makes its readers with `ParquetReaderFactories`, as a table does. It passes them only filters on whole numbers, which Spark cannot have altered.

**Test.** `ResultsTest.aResultIsScannedAsATableIs`.

**Cost.** Other filters skip no row groups of a result, and a nested column is read whole. It was not timed.
