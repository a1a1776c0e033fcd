# Some variants were read unchecked

**Found by.** Reading [the fix for malformed variants](malformed-variant.md).

**How it showed.** An array whose two items overlap loads without an error if it lies in a shredded variant. The same bytes are refused in a plain one.

**Cause.** Spark's Parquet reader rebuilds a shredded variant before `CheckedParquetFormat` gets the row. Another catalog's table has its own reader, and no check follows it.

**Fix.** `CheckScannedVariants` checks the variants of every scan, whatever its catalog or format, in a gateway and on a site's own Spark. It gives a scan of Parquet files `CheckedParquetFormat`, and puts a filter directly above any other.
That format first has `ShreddedVariantCheck` read the encoded parts of the shredded variants, and hold each against its row's metadata. `FileListingRule` no longer chooses a format, which it did only for paths.

**A wrong guess.** We thought that the rules which recognise scans would have to know the new operator. They work on the logical plan, and the check is added to the physical one. A logical filter would also have
kept unread columns from being pruned, and could have been merged with a filter that looks into the variant first.

Reading the parts as a struct and rebuilding them ourselves would save the second read, but needs a schema for each file, since every file may shred differently.

**Test.** `aMalformedPartOfAShreddedVariantIsRefused` and `variantsThatSparkHasShreddedAreLoaded` in `ForeignParquetTest`, and the two tests of variants in `ChangesTest`.

**Cost.** The encoded parts of a file's shredded variants are read twice, those of all its columns if any variant is read. The store's own variants are checked again, since an early build may have stored a malformed one.
On a site's own Spark, `spark.sql.variant.pushVariantIntoScan` is now off unless the site sets it, and Parquet files are read by rows where a variant is read.

Over 2 million variants on four cores of a busy machine, with four warm runs of each build in turn:

| Read | Before | After |
|---|---|---|
| A stored table | 0.9 to 1.3 s | 1.2 to 1.5 s |
| A shredded file, checked through Parquet's example records, which we tried first | 1.7 to 1.9 s | 4.7 to 5.9 s |
| The same, with converters that keep only the encoded parts | 1.9 to 2.1 s | 1.8 to 2.5 s |

**Not covered.** The readers of Iceberg and Delta Lake, and Spark's second Parquet reader, which is off by default, rebuild a shredded variant before any hook. Their result is checked, but not the parts.
