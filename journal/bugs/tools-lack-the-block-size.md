# Hadoop's tools could not write to a cluster with small disks

**Found by.** An independent tester, with disks of 4 GB.

**How it showed.** `-put` failed with "could only be written to 1 of the 2", and worked with `-Ddfs.blocksize=32m`.

**Cause.** The `core-site.xml` that `cluster keys` writes had no block size, so a DataNode reserved Hadoop's default of 128 MB for each open file.

**Fix.** The file has the cluster's block size, and the cluster file's own settings of HDFS.

**Test.** `HdfsSecurityTest.hadoopsToolsWriteBlocksOfTheClustersSize`.

**Cost.** None measured. An existing cluster gets the new file when `cluster keys` is run again.
