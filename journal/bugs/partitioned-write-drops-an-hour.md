# A partitioned write dropped the rows of two partitions that share a folder

**Found by.** An independent tester. The missing syncs were found by reading.

**How it showed.** `df.write.partitionBy("hour")` succeeded with 300 of 360 rows on the night that the clocks go back. So did 0.0 beside -0.0, and NULL beside the text `__HIVE_DEFAULT_PARTITION__`.

**Cause.** One task opened the same target twice. Each got a staged file of its own, but the commit kept its files in a map by target.

**Fix.** `StagedWrites` numbers a name that its task has already given out in that folder. The commit fails if two reported files have one target all the same.
Numbering every file was not chosen, since the parts of a sorted result would no longer sort by name.

A commit on a local disk now also syncs each marker before its files, every folder above a new file, and each changed folder before and after its markers go.

**Test.** `RepeatedWritesTest.partitionsThatShareAFolderKeepAllTheirRows`. No test cuts the power under the syncs.

**Cost.** Three more syncs for each changed folder on a local disk, which was not timed. Nothing changes on HDFS.
