# A resumed night swept away another command's draft, which was then published in part

**Found by.** The audit of `167f65e`.

**How it showed.** A query was downloading into a night's folder while the night was resumed. It exited with 0 and 444,900 of its 600,000 rows.

**Cause.** The night removed every draft below its folder, and nothing looked at a draft before its rename.

**Fix.** A draft's name has a hash of its command's `--out`, and a night sweeps only its own. A report has the length of each file as its writer counted it, in `part_bytes`. `ResultParts` holds the draft against these before the rename: on the client and on the cluster, for runs and for copies.

**Test.** `RemoteCommandsTest.aResumedNightSweepsOnlyItsOwnDrafts` and `aDraftThatHasLostAPartIsNotPublished`; `ProceduresTest.aResultThatWasCutShortIsNotCopied`.

**Cost.** Reports have one more field, and publishing lists one folder. A result of an earlier build has no lengths, and cannot be copied. The draft of a killed `query` is no longer removed by a night above it.
