# A join read rows that had been deleted from a Delta table

**Found by.** The audit of `167f65e`.

**How it showed.** On a user's own Spark, a Delta table of 100 rows with 90 deleted joined to 99 pairs, and not to 9.

**Cause.** `InputScans` reads a columnar scan directly, and took every filter above it for our own hint, which need not be applied. Delta
hides deleted rows by such a filter.

**Fix.** Filters are passed over only if the same input, planned without the hint, has none. A table snapshot has none by its contract, and
is not planned twice. Applying the hint to every other table would have been right too, but it holds the ranges that a query only implies.
The rows that the query states, and with them the textbook's rows in the recorded plans, would then have been counted after those ranges.

**Test.** `ActionsTest.aFilterThatAnotherExtensionPutsOnAScanIsApplied`, which counted 99 without the fix.

**Cost.** A filtered columnar input from outside the store is planned twice. One with a filter of its own is read row by row.
