# A failed overwrite of a static partition lost its previous rows

**Found by.** A review of the documents, which admitted it without a known issue.

**How it showed.** `INSERT OVERWRITE days PARTITION (day = 1, hour)` into a folder of Parquet files failed at a bad row, and that day's rows were gone.

**Cause.** Spark deletes the partition before the first task. `StagedWrites` [put that off](stopped-overwrite-loses-result.md) only for the whole folder.

**Fix.** It also puts off the deletion of anything below the folder, until its own files are complete.

**Test.** `UnfinishedOverwritesTest.aFailedOverwriteOfAStaticPartitionKeepsItsRows` fails without the fix. The test after it, of overwrites that succeed, passes with and without.

**Cost.** Such an overwrite needs room for the old rows and the new.

**Limits.** A partition that a site's metastore locates outside its table's folder is still deleted at the start, as in Spark.

What stayed open here was closed by [a new commit protocol](../decisions/publishing-files.md).
