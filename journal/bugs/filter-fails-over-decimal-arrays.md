# A filter failed over a table with wide decimals

**Found by.** The audit of `167f65e`.

**How it showed.** An audit filtered a table that has an `ARRAY<DECIMAL(38,2)>` by another column, and the query failed.

**Cause.** To skip a page of one column, Spark's reader skips single values of the others. It cannot do that for wide decimals in the delta encoding that the store writes.

**Fix.** Scans no longer skip pages. Another encoding would not have helped the stores that exist.

**Test.** `ExactValuesTest.aFilterWorksBesideWideDecimals`.

**Cost.** A filter skips only files and row groups, which have 65,536 rows at most.
