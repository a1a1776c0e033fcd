# A table of 124,000 files took no more rows

**Found by** an independent tester.

**How it showed.** Each load failed with "it is cut short, or is not JSON". Nothing was lost.

**Cause.** The files' checksums are one property of the snapshot, and Jackson reads no string of over 20 million characters.

**Fix.** The store reads its metadata without that limit. Iceberg's own Java reader keeps it, so it cannot open so large a snapshot.

**Test.** `LargeSnapshotTest`.

**Cost.** None measured.
