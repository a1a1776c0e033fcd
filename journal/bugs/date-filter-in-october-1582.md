# A filter on a date from 5 to 14 October 1582 skipped its rows

**Found by.** The audit of `167f65e`.

**How it showed.** An audit found no row for `day = DATE '1582-10-10'` in a table that has one.

**Cause.** Spark hands a scan its filters with `java.sql.Date` and `Timestamp` values, whose calendar lacks those days. Files and row groups were skipped by another day than the query's.

**Fix.** A filter that names such a value before 1901 skips nothing. Spark still tests the rows.

**Test.** `ExactValuesTest.aFilterFindsTheDaysThatOctober1582Skipped`.

**Cost.** Such a filter reads every file.
