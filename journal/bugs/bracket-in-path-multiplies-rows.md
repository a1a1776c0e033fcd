# A wildcard character in a path multiplied a load's Parquet rows

**Found by.** The audit of `167f65e`.

**How it showed.** Three files of one row in `export [2026]/` were acknowledged as nine rows.

**Cause.** The store listed the files and handed their paths to Spark, which listed them again by its own rules. The check
that followed counted the distinct files, so it did not see a file that was read several times.

**Fix.** `FileListing` alone decides which files a load has, and `ListedFileIndex` hands just those to Spark's scan. As far as a
path exists as it is written, it is not a pattern. Before a load is published, `LoadInput.verify` holds each file's length and time
against the listing, and the rows that were written against the footers. A CSV file is also held against its length as it is read.
The count of rows catches another loss too: Spark passed over a row group whose size the footer overstates.

**Test.** In `LoadedFilesTest`: `wildcardCharactersInNamesAreOnlyCharacters`, `aFileThatChangesDuringTheLoadIsRefused` and
`rowsThatAFooterCountsAndTheReaderPassesOverAreMissed`. All three failed without the fix.

**Cost.** The driver reads whole footers, and asks for each file's status once more. A file that is changed or removed before
its load is published now fails that load.

**A second reading** found that a missing path with an open bracket gave exit code 1. It is now `FILE_NOT_FOUND`
(`LoadedFilesTest.aMissingPathThatIsNoPatternIsNotFound`).
