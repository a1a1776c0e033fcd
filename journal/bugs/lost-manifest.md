# A lost manifest was taken for the end of the history

**Found by.** An independent tester. The case of the newest manifest came from reading.

**How it showed.** A shell had seen version 1, another process made 2 to 4, and `versions/2` was lost. The shell's append was acknowledged as version 2, which the latest version lacked, and its `expire` deleted the
data of 2 to 4. With the newest manifest lost, any process did the same. A new process called a gap `STORAGE_UNAVAILABLE`.

**Cause.** `VersionHistory` looked only for the next number, and nothing but its manifest said that a version had been published.

**Fix.** Whoever publishes, expires or backs up lists `versions`. A load leaves an empty `versions/N.published` before it answers, and the latest version is the highest that anything witnesses:
a manifest, that file, the expiry of the version before, or files in `data` without a folder `versions`. `expired/0` outlives an emptied `versions`. A witnessed version without a manifest is `CORRUPT_STORE`.
A restore, which writes marks of expiry ahead of their versions, says so by `expired/restoring`. That mark also keeps the collector from the files of an attempt that is yet to be repeated.

| Place for the witness | Why not |
|---|---|
| In the load's folder | A copy that is made during loads has more data than versions, and would be refused |
| A new folder | The documented restore replaces three folders, and would leave the witnesses of later versions behind |

A manifest that is lost together with its witness cannot be told from such a copy, and nor can the newest of an earlier build before the first load or `expire`.

**Test.** `LostManifestTest`.

**Cost.** Looking up the latest version takes four calls to the disk in place of three. A load lists `versions` and `expired` twice, and writes and syncs one more empty file. Earlier builds ignore the new files.
