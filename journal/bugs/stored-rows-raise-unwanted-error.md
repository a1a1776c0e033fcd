# A part that was stored once raised errors on rows that its readers dropped

**Found by.** The audit of `167f65e`.

**How it showed.** A grouping with `first()` and `1000 DIV sum(amount)`, under a correlated subquery, raised a division by zero although the query drops
the groups whose total is 0. Spark answered.

**Cause.** Spark's generated code computes a column when an operator first reads it, and so after the filter. We store such a part, so that its copies
agree on `first()`, and storing it computed every column for every row.

**Fix.** `DeferredColumns` splits a plan into its rows and the deterministic columns that may fail. Keys, aggregate functions and random values are
stored, and each reader computes the rest. The joins that are left to Spark after an error in a block's input are split in the same way, since
otherwise the answer depended on which side Spark chose to broadcast.

**Test.** `ExcludedRowsTest.whatIsStoredOnceLeavesItsErrorsToItsReaders`.

**Cost.** Such a column is computed by each reader, and its operands are stored in its place.
