# A load saved the dead files of an Iceberg table that lay apart from its log

**Found by.** An independent tester.

**How it showed.** A table with `write.data.path` had one row after an overwrite. A load of that folder was accepted with the old file and the new one.

**Cause.** [The first fix](load-saves-dead-files.md) looks for a log in the folders above a file, and there was none.

**Fix.** Iceberg's Java writer notes `iceberg.schema` in each Parquet footer, which a load reads anyway. `TableFormatLogs.requireNoSignIn` refuses such a file, also where the folders above may not be examined.
pyarrow keeps a file's notes when it writes the rows anew, so the note counts only if the footer also names Parquet's Java writer.

**Test.** `TableFormatFoldersTest.soAreAnIcebergTablesFilesThatLieApartFromItsLog`, with Iceberg's own writer, and `aFileThatHasOnlyInheritedIcebergsNoteIsLoaded`, with an edited footer.

**Cost.** A file that was copied out of an Iceberg table is refused too, even if it is live.

**Limits.** Files without that note are recognised only by a log above them. Other formats and Iceberg's other writers were not examined for a note of their own.
