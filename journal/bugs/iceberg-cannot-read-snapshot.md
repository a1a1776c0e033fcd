# Iceberg could not read a snapshot with a BOOLEAN, a VARIANT or a VOID

**Found by.** An independent tester. The manual said that any Iceberg reader can open a snapshot.

**Cause.** The store writes version 2 of Parquet, which encodes booleans as RLE, and Iceberg 1.12's vectorised reader lacks that. Spark stores a VOID as booleans, which the snapshot called integers.
A VARIANT was a struct in the snapshot, but is annotated as a variant in the files.

**Fix.** The snapshot now describes the files as they are. VARIANT and VOID are Iceberg's `variant` and `unknown`, which need version 3 of its format, so only such a snapshot has that version.
One with a BOOLEAN or a VOID has the property that turns the vectorised reader off.

Writing plain booleans and unannotated variants would have kept that reader and version 2. But an append lists the older files too, so a table would have stayed unreadable until its last old file was gone.
No data file changes now, and the store takes its types from a property of its own, so it reads old and new snapshots alike.

**A wrong guess.** We expected Iceberg to read nothing for an `unknown` column. Its vectorised reader still decodes the pages.

**Test.** `IcebergReaderTest` compares both readers over 28 types and nestings, with values that repeat and values that do not.

**Cost.** Iceberg reads such a table by rows, which was not timed. A reader that knows only version 2 cannot open a snapshot with a VARIANT or a VOID at all, where it could read the other columns.
A snapshot never changes, so one of an earlier build stays unreadable to Iceberg, and the table's next change makes one that is readable.
