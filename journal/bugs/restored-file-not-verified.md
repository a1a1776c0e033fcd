# A data file that was put back was not verified again

**Found by.** An independent tester.

**How it showed.** On HDFS, one file was put back from a damaged backup. A gateway that had read that name before answered 1767225600000 for 1767225600, and called the answer complete.

**Cause.** `HdfsChecksums` remembered verified files by name, and forgot them only when the whole folder `data` was replaced.

**Fix.** It remembers each file's inode and time, and a scan lists each load's folder to compare them. The folders' own times would have taken one listing, but `hdfs dfs -put -p` sets those.
On a local disk, a change to the data file now counts as well as one to its `.crc`, and both disks check a file's length.

We then went through all else that a process remembers. `VersionPins` shared a held version by its number without asking the disk, and so gave the rows from before a restore; it now asks.
Snapshots are forgotten at a restore. Their names, and those of loads, are never used twice, and hosts and decoded sizes are only hints.

**Test.** `CopiesOnHdfsTest.aFileThatIsPutBackIsVerifiedAgain`, `DamagedStoreTest.aDataFileThatIsCutShortAfterItWasRead` and `BackupTest.soIsOneThatIsAskedForByItsNumberWhileItIsStillHeld`.

**Cost.** A scan on HDFS makes one listing for each load that it reads, 16 at a time, in place of one call. Pinning a held version takes one call in place of none. Neither was timed.
A file that is replaced while a scan is reading [is verified too](file-replaced-under-scan.md).
