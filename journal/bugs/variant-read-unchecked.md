# Some variants are read unchecked

**Found by.** Reading [the fix for malformed variants](malformed-variant.md).

**How it showed.** An array whose two items overlap loads without an error if it lies in a shredded variant. The same bytes are refused in a plain one.

**Cause.** Spark's Parquet reader rebuilds a shredded variant before `CheckedParquetFormat` gets the row. Another catalog's table has its own reader, and no check follows it.

**Fix.** None, and none was tried. The first needs a reader that checks the stored parts before it rebuilds them. The second needs an operator over every foreign scan, which the rules that recognise scans would have to know. Neither is a small change.

**Test.** Marked: `aMalformedPartOfAShreddedVariantIsRefused`, in `ForeignParquetTest`, and `aMalformedVariantInAnotherCatalogIsRefused`, in `ChangesTest`.
