# A backup that Hadoop's tools had made could not be opened

**Found by.** A tester of the operator's tools.

**How it showed.** A sound copy from `hdfs dfs -cp` or `-get -crc` failed with "versions/8 fails its checksums".

**Cause.** [The fix that gave local files checksums](damaged-footer-invents-rows.md) expected one for every 4,096 bytes. Hadoop's tools write one for every 512.

**Fix.** `ChecksumFile` takes the size from the file's header.

**Test.** `BackupTest.aCopyByHadoopsToolsIsRead`.

**Cost.** None.
