# A file that was put back under a running scan was not verified

**Found by.** The developers, as the limit of [an earlier fix](restored-file-not-verified.md).

**How it showed.** A scan was planned, and one of its files was then replaced by a damaged copy of the same length. The scan answered from that copy, with no error.

**Cause.** The driver verifies files as it plans, and a task opens them later by name. A copy has new checksums, made from whatever its bytes are.

**Fix.** Each task gets the identity with which its files were found sound, and looks again when it has read them (`VerifiedFile`). A file with another identity is read whole and held against its snapshot's checksum,
so a sound copy or a changed owner fails nothing.

**Test.** `CopiesOnHdfsTest.soIsOneThatIsPutBackAfterItsScanWasPlanned`, and `DamagedStoreTest.aDataFileThatIsReplacedAfterItsScanWasPlanned`.

**Cost.** One more call to the NameNode for each file that a task reads, which was not timed.

**Limits.** A damaged copy that comes and goes again within one task is not seen. Nor is one in a local store whose checksum files are missing and cannot be written.
