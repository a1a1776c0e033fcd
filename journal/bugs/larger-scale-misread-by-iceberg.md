# Iceberg's readers misread old rows after a decimal's scale had grown

**Found by.** An independent tester.

**How it showed.** After `load --evolve` from `DECIMAL(5, 2)` to `DECIMAL(9, 4)`, Iceberg read 125.50 as 1.2550. Our own reader and its filters were right, and we keep no bounds of decimals.

**Cause.** Iceberg lets only a decimal's precision grow, and takes every file to have the table's scale.

**Fix.** `DecimalRescaler` rewrites the table's files within that load. Rows keep their `_version`. Refusing the load was ruled out, since the manual allows it.

**Test.** `WiderDecimalsTest`.

**Cost.** Such a load rewrites the whole table. A table that an earlier build widened stays as it is until `UPDATE t SET d = d` rewrites it.
