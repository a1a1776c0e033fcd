# A constant was taken for the key of a grouping

**Found by.** A tester who read the fix for groups of survivors.

**How it showed.** `SELECT 'all', min(k), round(avg(v), 0) ... GROUP BY 1`, on the left of an outer join, failed in a night with an internal error.

**Cause.** Spark turns a grouping by constants into one by the number 0. To compute a column later, `DeferredColumns` made a column of each key that it
read, and so of every 0, also where a function demands a constant.

**Fix.** A constant stays one.

**Test.** `ExcludedRowsTest.aColumnThatIsComputedLaterKeepsItsConstants`.

**Cost.** None.
