# A load of a Delta table's folder saved its dead files

**Found by.** An independent tester.

**How it showed.** A Delta table of 1,000 rows, of which 100 had been deleted, loaded as 1,900. A stream's folder with a batch that was written twice gave it twice. Neither load had a note.

**Cause.** `_delta_log`, `.hoodie` and `_spark_metadata` were passed over as hidden names. Iceberg's `data` folder has no sign at all, since its log lies beside it.

| Option | |
|---|---|
| Read the logs, and load the live files | A live file is not enough: deletion vectors, Iceberg's delete files, Hudi's log files and renamed columns change its rows. It would be a second reader for three formats, in the client too. Iceberg's present snapshot is known only to its catalog |
| Read only a stream's log | It has absolute paths, so a folder that was copied or uploaded needs a guess. A query of that folder obeys the log already |
| Refuse when the listing meets a log | Misses a subfolder, a wildcard, one file and a link |
| **Refuse any file that has a log in a folder above it** | |

**Fix.** `FileListing` decides the files of every load, in the store and in a client that uploads. It now ends with `TableFormatLogs`, which looks in each folder above each file, and on a local disk also above
the file's real path. The refusal names the way that is right, `CREATE TABLE ... AS SELECT` through the format's reader.

**Test.** `TableFormatFoldersTest`, on a local disk and on HDFS, and `FileUploadTest`.

**Cost.** Four look-ups for each folder, side by side: 0.01 s for 10 local folders, and 0.6 s of a listing's 1.8 s for 20,000, on four busy cores. HDFS was not timed. A table that never had a dead file is refused too, since only its log could show that.

**Limits.** Files that lie apart from their log cannot be recognised. A folder above the load's path that the user may not examine is taken to have no log, so that a bucket with rights on one prefix still loads.
