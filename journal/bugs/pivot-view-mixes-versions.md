# A view of a pivot had one version's columns and another's rows

**Found by.** An independent tester.

**How it showed.** After a load that added a channel, a view of a `pivot` or `crosstab` had the new sums under the old columns. The new channel's rows were missing.

**Cause.** Spark finds a pivot's values by a query of its own, and keeps them in the plan as constants.

**Fix.** `PivotSource` notes that query and its version. A query of another version runs it again, and fails with `TABLE_CHANGED` if the values differ. The plan does not
tell found values from listed ones, so the search is recognised by Spark's `collectPivotValues` on the stack.

**Test.** `aViewOfAPivotFailsOnceItsValuesChange` in `VersionsTest`, and the same through Spark Connect in `test_one_version.py`.

**Cost.** After a load, a query of such a view first reads the pivot's column. Outside Spark Connect, a pivot with a list is checked too if the very same DataFrame object
was pivoted on that column without one.
