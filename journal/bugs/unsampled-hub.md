# A hub that the sample missed exhausted the heap

**Found by.** The audit of `167f65e`.

**How it showed.** Building a layout ran out of heap when a fifth of the rows had one key and lay at the table's end. An earlier exhaustion at 10 GB,
whose cause was never found, may have been the same.

**Cause.** Heavy keys and the width of a row came from the first chunk of four splits. Nothing checked a shard's size before it was unpacked.

**Fix.** `TableCensus` reads every row, and weighs keys by their bytes with a frequent-items sketch. `LayoutBuilder` also adds up what has arrived for
each shard. Shards that are being built share a third as much as Spark manages, and one that alone is larger fails the building, so the queries run
unreduced.

**Test.** `GuessedSizesTest.aLayoutSplitsAHubWhereverItsRowsLie` and `SmallDriverTest.aShardThatWouldNotFitIsNotBuilt`.

**Cost.** Designing a layout scans its tables once more, also under `night --explain`. Of a large table it [now reads an eighth](../decisions/the-first-result.md). An executor with one core has shards of half the size.
