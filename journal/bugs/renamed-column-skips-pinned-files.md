# A resumed night lost rows of an Iceberg table whose columns had been renamed

**Found by.** An independent tester.

**How it showed.** After one column had taken another's name, a resumed night published 499 rows for 998, as complete.

**Cause.** A pin is read by time travel, which we trusted to use the snapshot's columns throughout. But while that snapshot is the table's newest, Iceberg chooses files by the
present columns. A rename makes no snapshot. So files were skipped by one column's bounds, and rows were read from the other.

**Fix.** The snapshot is read from a copy of the table's metadata that never changes, and that has the snapshot's columns in that case. Withholding filters from Iceberg was rejected: it misses
queries with a metadata column, and a cached table can be altered while the night runs. Pinning the metadata file was rejected, since a busy table deletes it sooner than the snapshot.

**Test.** `ForeignTablesTest.aRenamedColumnChoosesNoFilesOfAPinnedSnapshot`.

**Cost.** None that is known. Outside a night, time travel to the newest snapshot kept the fault until [a later check](../checks/resumed-nights-and-loads.md).
