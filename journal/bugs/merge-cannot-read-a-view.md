# A MERGE could not read a stored view

**Found by.** An independent tester.

**How it showed.** With a `WHEN MATCHED` clause it failed with "does not support batch scan". So did every `dbt snapshot` after the first.

**Cause.** Spark copies the source into the subquery that finds the files, before our rule has expanded the view. That rule entered no subquery.

**Fix.** In a statement that rewrites files, it does.

**Test.** `ChangesTest.aMergeMayReadAView`.

**Cost.** None.
