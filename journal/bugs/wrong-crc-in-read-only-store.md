# A sound file with a wrong `.crc` was refused in a read-only store

**Found by.** An independent tester.

**How it showed.** The file was verified against its snapshot, and the query then failed with `CORRUPT_STORE` all the same.

**Cause.** The `.crc` could not be replaced, and Spark's reader still went by it. A wrong `.crc` of a snapshot's Avro file refused the table even in a writable store.

**Fix.** Spark is given such a file under the scheme of `UncheckedLocalFileSystem`, once that scan has verified it whole. The same serves a full disk. A sealed snapshot's Avro files are held against the seal if their `.crc` disagrees.

**Test.** `DamagedStoreTest.aWrongDotFileInAReadOnlyFolderIsIgnored` and `soIsThatOfAListOfFiles`.

**Cost.** None for a store whose `.crc` files are right.
