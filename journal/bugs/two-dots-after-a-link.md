# A path with `..` after a link loaded another file

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** With `link` pointing to `real/day`, a load of `link/../a.csv` was acknowledged with the rows of `a.csv`, where
`cat` shows `real/a.csv`. The draft of `--out link/../out` was placed by the same rule.

**Cause.** Java's `normalize` and Hadoop's `Path` both take the dots out as text.

**Fix.** `LocationParser.absolute` follows a link that stands before `..`. Loads, results and `generate` use it for local paths.

**Test.** `twoDotsAfterALinkLeadAboveItsTarget`, in `LoadedFilesTest` and in `FileUploadTest`. Both failed without the fix.

**Cost.** None.
