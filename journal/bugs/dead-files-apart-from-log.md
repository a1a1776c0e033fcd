# A load saved the dead files of an Iceberg table that lay apart from its log

**Found by.** An independent tester.

**How it showed.** A table with `write.data.path` had one row after an overwrite. A load of that folder was accepted with the old file and the new one.

**Cause.** [The first fix](load-saves-dead-files.md) looks for a log in the folders above a file, and there was none.

**Fix.** Iceberg's Java writer notes `iceberg.schema` in each Parquet footer, which a load reads anyway. `TableFormatLogs.requireNoSignIn` refuses such a file, also where the folders above may not be examined.
pyarrow keeps a file's notes when it writes the rows anew, so the note counts only if the footer also names Parquet's Java writer.

**Test.** `TableFormatFoldersTest.soAreAnIcebergTablesFilesThatLieApartFromItsLog`, with Iceberg's own writer, and `aFileThatHasOnlyInheritedIcebergsNoteIsLoaded`, with an edited footer.

**Cost.** A file that was copied out of an Iceberg table is refused too, even if it is live.

**Other writers.** PyIceberg 0.12 left two files after an overwrite, and no note in either. But the format makes every writer number the columns, and use no name twice.
So a file is also refused if all its columns have ids and its name has a UUID, unless Spark's plain writer, Protobuf's or Thrift's has signed it. PyIceberg's export of a scan has no ids, and loads.
`theFilesOfIcebergsOtherWritersAreKnownByTheirIdsAndNames` has an edited footer like PyIceberg's. No third writer was run.
A tester's plain export from DuckDB, with `FIELD_IDS` and `{uuid}` in its names, is refused too. Nothing in it tells it from a table's file, so the refusal says to rename it.

**Limits.** A Delta table's file is the same as one of Spark's plain writer, so only a log above it tells. An Iceberg table can also adopt files that another program has written.
