# Two kinds of damaged Parquet file were loaded

**Found by.** The audit of `167f65e`.

**How it showed.** A file with one flipped bit in a gzip page was acknowledged, though gzip's checksum shows the damage. Two files
joined with `cat` were acknowledged with the rows of one.

**Cause.** pyarrow writes no page checksums by default, and where damage makes a page longer, Parquet's reader stops before it
reaches gzip's own. A reader finds only
the last footer of joined files, and takes its offsets from the start of the first.

**Fix.** `ParquetPageCheck` decodes to its end each gzip page that has no checksum of Parquet's. `ParquetFooter` looks for the end of
another file within the bytes that the footer's columns leave over. A flipped bit in a page with no checksum of any kind, as
pyarrow's Zstandard and uncompressed pages are by default, cannot be told from data.

**Test.** In `LoadedFilesTest`: `aGzipPageIsHeldAgainstGzipsOwnChecksum` and `parquetFilesThatWereJoinedEndToEndAreRefused`. Both
failed without the fix.

**Cost.** Gzip files are read twice, in one more job. The driver opens each Parquet file once more, and reads as many bytes as its
footer and indexes have. Neither has been timed.
