# Each version kept every table in the heap and on the disk

**Found by.** An independent tester.

**How it showed.** A change among 250 tables left 50 KB in the heap, and a heap of 456 MB was full after 8,150 of them.

**Cause.** A manifest named every table. Decoded manifests shared nothing, and the cache counted them and not their tables. `CALL versions()` also answered with every table of every version.

**Fix.** Versions share a persistent map, the cache is bounded by the tables that its manifests list, and among many tables a manifest [lists only changes](../decisions/a-store-that-does-not-age.md).
`versions` gives the tables of the newest versions, until it has listed a million.

**Test.** `ManyTablesTest`, where 45 versions of 300 views held 13,392 snapshots and took 45 whole manifests, and `VersionRowsTest`.

**Cost.** A new format for stores of over 32 tables. There, an unexpired manifest that is lost together with another may cost later versions too.
