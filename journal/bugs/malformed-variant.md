# A malformed VARIANT ended a gateway, or spoilt a table's file

**Found by.** An independent tester.

**How it showed.** An analyst sent 21 bytes with a huge count of items through `createDataFrame`, or 384 bytes whose items overlap, and the gateway ran out of heap.
A `MERGE` stored a variant without metadata, and then the column could not be read for any row of that file.

**Cause.** Spark takes a variant's bytes unchecked, and only checks the bounds of each later read.

**Fix.** `VariantBytes` checks the whole encoding, and `VariantCheck` applies it within arrays, maps and structs. It runs wherever the bytes can come in or be kept:

| Where | By |
|---|---|
| Any client's local rows, once analysed | `VariantGuard` |
| A Parquet file that is loaded, or read by its path. An analyst could write two binary fields and read them back as a variant | `CheckedParquetFormat` |
| Every row that the store writes | `RollingFileWriter` |

Spark Connect has no literal for a variant, so a parameter cannot bring one. Tables of other catalogs and shredded variants [came later](variant-read-unchecked.md).

**Test.** `VariantBytesTest`, the two tests of variants in `ForeignParquetTest`, and those in `test_smuggling.py`.

**Cost.** One more pass over each variant at each of these places, which was not measured. A variant of over 1,100 levels is refused, and so is one with a type that Spark lacks, such as a time of day.
`spark.sql.variant.pushVariantIntoScan` is off, since it takes variants apart before the check.
