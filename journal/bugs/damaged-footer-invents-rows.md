# One flipped bit in a Parquet footer of the embedded store invented rows

**Found by.** The audit of `167f65e`.

**How it showed.** An audit changed a footer's count of 1,000 rows to 1,004, and a query gave a wrong answer as complete. A changed name made a column NULL. Metadata that was lost or cut short was reported as `STORAGE_UNAVAILABLE`.

**Cause.** Parquet's checksums cover only the pages' contents, and a local store had no others. Iceberg reports bytes that it cannot parse as an I/O error.

**Fix.** `LocalDisk` writes Hadoop's `.crc` file beside each file. Spark's reader verifies all that it reads against it, and so do the reads of metadata. A mismatch is `CORRUPT_STORE`, and so is metadata that cannot be parsed,
or that a readable version has lost. A file without checksums is still read, once its footer's rows, row groups and columns agree with its snapshot. Other damage to such a file has [its own entry](old-statistics-skip-rows.md). A second reader had this build append to, expire and back up a store of the earlier build, and all answers were right.

**Test.** `DamagedStoreTest`.

**Cost.** The format gains hidden files of a thousandth of the data's size, and a load syncs one more file for each. Earlier builds ignore them, and their `expire` deletes them. For files without checksums, each scan reads the footers on the driver.
