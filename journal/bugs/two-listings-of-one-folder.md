# Two views of one folder, listed at different times, were joined as one source

**Found by.** The audit of `167f65e`.

**How it showed.** Views of 10 and of 20 rows joined to 9 rows or to 19, by the order in which they were written. The answer is 10.

**Cause.** `PlanEquivalence` trusted Spark's equality of file indexes and of file tables, which compares only the root paths.

**Fix.** Two plans are equivalent only if their listings have the same files, by path, length and time of modification.

**Test.** `ActionsTest.twoListingsOfOneFolderAreTwoInputs`, for both of Spark's interfaces to files. Both counted 9 without the fix.

**A second reader** found that Spark's own reuse of exchanges confuses them too, without any join. `KeepListingsApart` mends that, and
`SparkFixesTest.twoListingsOfOneFolderShareNoResult` counted 10 and 10 without it.

**Cost.** Comparing two inputs takes time in proportion to their files. The store's tables are not affected.
