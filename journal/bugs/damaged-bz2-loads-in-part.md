# A damaged bzip2 file was loaded in part

**Found by.** The audit of `167f65e`.

**How it showed.** A `.csv.bz2` with a flipped bit or a hole in a block's header, or cut off there, was acknowledged with fewer rows.

**Cause.** Hadoop's codec is made for reading splits: it searches for the next block's marker, and takes finding none for the end.

**Fix.** `CsvFile` decodes bzip2 and gzip with Commons Compress, which reads streams that stand end to end, and refuses anything else.

**Test.** `BadInputTest.damagedCompressedCsv`, which failed without the fix.

**Cost.** A bzip2 file with other bytes after its end is refused too. The decoders' speeds have not been compared.
