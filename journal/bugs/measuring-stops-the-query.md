# An error in measuring a small input stopped a good query

**Found by.** A tester who read the fix for wide rows that were copied.

**How it showed.** A join of a million rows with `SELECT k, string(100 DIV w) FROM a LIMIT 5` raised a division by zero from the eighth row. Spark answered.

**Cause.** `MeasuredSizes` ignored the error, but its job ran in the query's scope. A failed job stops the other parts of its scope a moment later.

**Fix.** The job has a scope of its own, which is still cancelled with the query.

**Test.** `ExcludedRowsTest.anErrorInMeasuringAnInputDoesNotStopTheQuery`.

**Cost.** None.
