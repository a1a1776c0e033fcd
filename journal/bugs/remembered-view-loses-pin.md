# A remembered stored view read a folder past the night's pin

**Found by.** A developer, who looked for what else [binding a view](since-over-remembered-view.md) throws away, before that code landed.

**How it showed.** A DataFrame's temporary view read a stored view over a Parquet folder, and then another version was published. With the folder pinned, the temporary view gave rows that were added after the pin.

**Cause.** Tables outside the store were pinned first, and `ViewBinding` then replaced them by a new analysis.

**Fix.** The store's extension comes before that of the foreign tables.

**Test.** `StoredViewPlansTest.aRememberedViewReadsAFolderAsTheNightHasPinnedIt`.

**Cost.** None.
