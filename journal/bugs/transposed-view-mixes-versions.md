# A transposed view mixed two versions

**Found by.** A tester of the clients.

**How it showed.** After a load, a query of a table and a view of its `transpose()` had the new values beside the old.

**Cause.** Spark computes a transpose during analysis, and the view keeps only its values.

**Fix.** The values remember their query and version, and are computed again for a query of another version. If that gives other columns,
the query fails with `TABLE_CHANGED`.

**Test.** `aTransposedViewReadsTheVersionOfItsQuery`, in `VersionsTest`.

**Cost.** A transpose's input is analysed twice, so a transpose or pivot within it runs twice. After a load, every query of such a view
computes it again.
