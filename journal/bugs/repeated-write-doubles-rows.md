# A `df.write` that was run again doubled or lost rows

**Found by.** An independent tester, who read Spark's commit protocol.

**How it showed.** An append lost its gateway and was run again at the next, which gave 334,192 rows for 240,000. A PySpark program was killed and at once run again with `overwrite`, which succeeded with 188,969.

**Cause.** Hadoop's committer keeps every write's finished tasks in `_temporary/0`, publishes whatever it finds there, and deletes the whole folder when any write ends.

**Fix.** `StagedWrites` sends each file the way that Spark has for partitions outside a table's folder: to a staging folder of the job, from which only the files in the tasks' reports are moved.

**A second tester** found three more. A reader of `out/*` got a crashed write's staged files, so they now lie a hidden folder deeper. An append failed after publishing if another wrote `_SUCCESS` in that moment,
so the mark is now renamed into place, and cannot fail the write. Two overwrites at once kept both results, as in Spark, which had [a later fix](two-writes-keep-both.md).

**Test.** `RepeatedWritesTest`.

**Cost.** One listing for each write. Hadoop's committers are no longer used, so one for an object store needs `spark.sql.sources.commitProtocolClass`.
