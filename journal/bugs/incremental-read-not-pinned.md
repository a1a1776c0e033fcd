# A night did not pin an incremental read of Iceberg

**Found by.** The search in [another entry](pins-of-other-rows.md).

**How it showed.** After a column had been dropped and added, a resumed night read NULL where its earlier queries had read values. A read with a start and no end failed.

**Cause.** Iceberg refuses an incremental read as of a snapshot. So one with an end had no pin, and one without got a pin that could not be read.

**Fix.** Each range has its own pin, which is the table's metadata file.

**Test.** `ForeignTablesTest.anIncrementalReadKeepsItsRowsAndColumns`.

**Cost.** The read fails if the table has deleted that metadata file before the night ends.
