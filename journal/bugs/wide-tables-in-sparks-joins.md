# The store told Spark that wide tables were small

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** An outer join broadcast 20 MB of texts as if they were 28 kB, and would have done the same with gigabytes.

**Cause.** `SnapshotScan` gave its rows times the schema's default size.

**Fix.** Where a table has so few rows that Spark might broadcast it, `DecodedSizes` reads from its files' footers what the wanted strings, arrays,
maps and structs take once decoded. If a footer cannot be read, the table counts as large. A value that the query itself computes is still guessed by
Spark, as it is without the extension.

**Test.** `ScanSizesTest`.

**Cost.** Planning reads the footers of such a table once in each gateway.
