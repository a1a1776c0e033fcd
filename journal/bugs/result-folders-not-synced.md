# The folders above a result were not synced

**Found by.** A tester of the clients.

**How it showed.** It was found by reading. A power cut could have lost a published result on a local disk, together with the new folders
above it.

**Cause.** The client synced only the result's parent. A gateway that published to a `file:` URL synced no folder at all.

**Fix.** Both sync every folder up to the mount point, for results and for files such as `night.json`.

**Test.** `theNewFoldersAboveAResultAreSynced`, in `StagingFolderTest` and `ProceduresTest`. They record the calls; no power was cut.

**Cost.** A few more syncs for each result on a local disk.
