# An overwrite deleted part of a confirmed append, and two overwrites could leave nothing

**Found by.** An independent tester, who raced `df.write` jobs on HDFS.

**How it showed.** An append beside an overwrite of 60 partitions was confirmed, and kept one of its two rows, in 6 of 6 runs.
And when one overwrite of 200 partitions began 0.4 s after another, both failed and the folder was empty, in 5 of 12 runs. That came with [the fix for two writes](two-writes-keep-both.md), and was never released.

**Cause.** An overwrite deleted each partition's folder by its name, with whatever had been published there since its check.
And the later overwrite stopped the earlier one, saw the folder change as that one went on deleting, and gave way to it.

**Fix.** `StagedWrites` lists every file before its check, and deletes only those. It removes a folder only if it is empty, and follows no link. It gives way only if something has appeared.

**Test.** `RepeatedWritesTest.anAppendWhileAnOverwriteDeletesKeepsAllItsRows` and `anOverwriteDoesNotGiveWayToOneThatOnlyDeletes`.
`anOverwriteFollowsNoLink` caught the first attempt, which trusted Hadoop's `getFileLinkStatus` and so emptied a linked folder.
Another independent tester found that a local name with a colon broke off the deletion, and that an orphaned `.crc` file kept its folder. So it goes below Hadoop's checksums, as `anOverwriteDeletesLocalFilesThatHaveNoChecksumOrAreOne` shows.
Their 33 races on HDFS left no empty folder and no partial append.

**Cost.** An overwrite lists each partition twice, and deletes file by file. That was not timed. An append fails, perhaps with some files published, if a folder that it has just made is removed as empty.
