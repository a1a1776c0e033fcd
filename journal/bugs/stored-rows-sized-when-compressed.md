# Stored rows on disk seemed smaller than they were

**Found by.** A tester who read the fix for damaged scratch files.

**How it showed.** In a test, a megabyte of stored zeros was sized at a few kilobytes. Spark decides by that size whether to broadcast them.

**Cause.** [That fix](damaged-scratch-files.md) compresses stored rows on disk, and their size was that of the file.

**Fix.** Their size is taken before compression.

**Test.** `DamagedScratchTest.storedRowsOnDiskAreSizedBeforeCompression`.

**Cost.** Such rows are read once more.
