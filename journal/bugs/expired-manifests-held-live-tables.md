# Giving up two expired manifests made the latest version unreadable

**Found by.** An independent tester, in the first build with manifests that list only changes.

**How it showed.** Among 38 tables, the expired manifests 32 and 33 were given up as the manual allows. No version could then be read or written. Before, that had cost two keys.

**Cause.** Readable versions built on expired manifests. The two chains survived one loss, and the second had been written off as a cost, although expired manifests are just those that an operator is told to give up.

**Fix.** `expire` and `restore` keep a whole copy of the manifest of each readable version whose predecessor has expired (`WholeCopies`). If both chains are broken, a version is put together from there. A backup also proves from the disk that its versions can be put together.

**Test.** `ManyTablesTest.noReadableVersionNeedsAnExpiredManifestHereOrAfterARestore`, which gives up every expired manifest and pack.

**Cost.** One whole manifest for each run of readable versions, written at each `expire`.
