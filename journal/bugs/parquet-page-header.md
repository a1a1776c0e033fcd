# A damaged page header changed a load's values

**Found by.** An independent tester.

**How it showed.** One flipped bit in the header of a version 2 page made 20 of 20 strings NULL, although the file had page checksums. The load succeeded.

**Cause.** A page's checksum leaves out its header. The bit gave the repetition levels one byte, so the definition levels were read from the wrong place.

**Fix.** `ParquetPageCheck` reads every page header of the row groups that a task loads. A version 2 page's levels must fill exactly the bytes that its header gives them, and
must agree with its count of NULLs. The sizes of Snappy pages and dictionaries are checked too.
It would be simpler to refuse repetition levels in a column outside any list, but sound files have them, such as `rle_boolean_encoding.parquet` among Apache Parquet's test files.

**Test.** `aPageHeaderThatMisplacesItsLevelsIsRefused` and `levelsThatAColumnDoesNotNeedAreNoDamage`, in `ForeignParquetTest`.

**Cost.** Each task reads its footer and its page headers once more, and decodes the levels of version 2 pages twice. This was not measured by itself.
