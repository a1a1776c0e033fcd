# Filters on a site's own tables lost NaN and -0.0

**Found by.** An independent tester.

**How it showed.** `fee = 0` lost the rows with -0.0 over Parquet and Iceberg, and `fee > 100` those with NaN over Iceberg. A join over a layout found them, so one night disagreed with itself.

**Cause.** Spark hands such filters to the reader, which tells the zeros apart and may leave NaN out of its bounds. Stock Spark loses the same rows. A new test showed that its cache loses NaN in the same way.

**Fix.** `KeepFloatingFiltersFromReaders` wraps each floating column of a filter over files or a cache in a mark that Spark cannot translate. Dropping the hints in `PinnedScan` would have been
shorter, but misses `--pairwise`, queries with a metadata column, and every query outside a night. Widening each filter for the two values would keep the skipping, but depends on each writer's bounds.

**Test.** `ForeignTablesTest.filtersFindNanAndNegativeZero`, for four formats in and outside a night, and `aFilterOfCachedRowsFindsNan`.

**Cost.** A filter on a `FLOAT` or `DOUBLE` skips no files or row groups, as was already so in the store. That was not timed. Iceberg's own `DELETE`, `UPDATE` and `MERGE` had the same fault, which [a later check](../checks/resumed-nights-and-loads.md) mended.
