# One flipped bit in a named result gave 744 of 1,000 rows

**Found by.** An independent tester.

**How it showed.** With one bit of a footer's row count flipped in an embedded store, `results` gave 744 rows, and `result_changes` called 256 old alerts new. `backup` and `restore` passed the damage on.

**Cause.** A report had only its files' lengths. Parquet's checksums do not cover the footer, a local result had no checksum file, and a backup took its checksum from the bytes that it found.

**Fix.** The writer of each file computes its checksums, and the report has them in `part_checksums`. `ResultVerifier` holds the files against them through `DiskChecksums`, as for a table. A backup and the copy for an equal query check what they copy. A report must agree with itself on the number of files, since one flipped bit turns the comma between two lengths into a decimal point. A result of an earlier build has its footers' rows held against `result_rows`. Other damage to such a footer cannot be seen.

**Test.** `DamagedRecordsTest`, `NightBackupTest`.

**Cost.** A gateway's first read of a result reads each local file once, or asks HDFS for its checksum. Each query of an earlier build's result reads its footers once more. Neither was timed. A damaged result now fails a backup.

**A gap in this fix.** Another tester's backup succeeded without a result's whole folder, and with a lost or empty log. `NightListing` now holds the listing against the log, which costs one parse for each night. The test is `NightBackupTest.norIsANightThatHasLostAWholeResultOrItsLog`.
