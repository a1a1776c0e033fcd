# A lost data file gave FAILED and not CORRUPT_STORE

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** With a table's Parquet file deleted, a query failed with Spark's advice to refresh the table, and a night tried it three times.

**Cause.** The store's readers recognised only a failed checksum as damage.

**Fix.** `DamageReportingReaders` also reports a file that does not exist.

**Test.** `DamagedStoreTest`.

**Cost.** None.
