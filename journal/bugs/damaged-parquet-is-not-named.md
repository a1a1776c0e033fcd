# A load did not name a damaged Parquet file

**Found by.** An independent tester.

**How it showed.** 83 of about 4,200 damaged files failed with `[FAILED]` and a bare Java exception. A damaged size gave `MatchError: OutOfMemoryError`. No file was named.

**Cause.** Spark names a file only for an exception within its reader. A batch looks values up in their dictionary later, a lack of heap is no exception, and
our own reading of a footer caught only some failures.

**Fix.** `CheckedParquetFormat` decodes each row within the reader. A size that the file itself contradicts is `CORRUPT_FILE`, as is any failure over a footer.
Another size that exceeds the heap cannot be told from a sound, large one, so it is `OUT_OF_MEMORY` with the file's name.

**Test.** `aValueThatItsDictionaryLacksIsRefusedWithItsFile`, `aPageThatClaimsGigabytesIsRefusedWithItsFile` and `aDictionaryWithMoreValuesThanBitsIsRefused`, in `ForeignParquetTest`.

**Cost.** A Parquet load copies each row once more. No slowing was seen: 20 million rows of four longs took 16 to 17 s on three cores, twice with this reader and twice without.
