# The migration recorded a damaged copy's checksum for good

**Found by.** An independent tester.

**How it showed.** One bit was flipped in a DataNode's checksum file. After the migration, every backup was refused as damaged, although its bytes were sound. A file that was cut short also got a checksum, so the sound one was refused when it was put back.

**Cause.** `getFileChecksum` adds up one copy's checksums without reading its data. Nothing compared a file's length with its snapshot's.

**Fix.** The migration reads each file, which verifies it and turns to another copy if need be. A file of the wrong length, or without a sound copy, gets no checksum.
`expire` and `backup` take the checksums that were recorded in the old way again, if the file is still the same one.

Those had only a CRC-32C, so a local copy of such a store read each file whole at every scan. It now does so once in a process.

**Test.** `CopiesOnHdfsTest` and `SavedStoresTest.norIsOneThatIsCutShort`.

**Cost.** On HDFS, one gateway reads the data of the snapshots that lack checksums once, as a local store always did. That also holds, at the next `expire` or `backup`, for those that were migrated in the old way.
