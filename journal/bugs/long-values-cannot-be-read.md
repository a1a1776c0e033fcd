# Long texts were loaded, and then could not be read or deleted

**Found by.** An independent tester.

**How it showed.** A table of 4,200 texts of 540 KB failed every `SELECT` of that column and every `DELETE`, with any heap.

**Cause.** Spark decodes 4,096 rows at once, and a column of a batch is one array. Row groups end by their encoded bytes, which say nothing of that.

**Fix.** `BatchSizingReaders` lowers the batch of each split by the decoded sizes in its footer. A batch of average rows takes at most 8 MiB. One among thousands of long values that lie together takes at most 64 MiB.
We mended the reader and not the writer, so stored tables and results gain too, and so does the load of such a Parquet file, which had failed.

**Test.** `LongValuesTest`.

**Cost.** Five private fields of Spark's reader are read by reflection, which saves opening each file twice. A row group of over 64 MiB of decoded values is read in smaller batches.

**Limits.** A hundred values of many megabytes among a million short ones may still share a batch, since a footer has only sums.
