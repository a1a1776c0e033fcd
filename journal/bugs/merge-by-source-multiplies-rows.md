# A MERGE without WHEN MATCHED saved a row once for each of its partners

**Found by.** An independent tester.

**How it showed.** `MERGE INTO accounts USING transfers ... WHEN NOT MATCHED BY SOURCE THEN DELETE` saved 800 rows for 8 accounts, and succeeded.

**Cause.** Spark's plan for a table that rewrites files copies a matched row once for each joined pair. Its check for a row with several partners is off when there is no `WHEN MATCHED`.

**Fix.** `KeepUnchangedMatchesOnce` numbers the table's rows and turns Spark's check on, and a window keeps one pair for each number.
A semi join would move fewer rows, but the inserts would then need a second reading of the source, which may choose other rows.

**Test.** `ChangesTest.aMergeKeepsARowThatItLeavesAloneOnceHoweverManyPartnersItHas`.

**Cost.** Such a statement sorts its pairs, and the source's unmatched rows go through one task. That was not timed.

**A gap.** Another independent tester got the same 800 rows in an Iceberg table on a Spark of their own. The first fix lay in the store, and added a `WHEN MATCHED` clause that never applies.
That would make a merge-on-read table refuse the statement, and would reach Delta Lake's planner too. So the rule now changes only the plan that Spark has made for rewritten files, and is one of the fixes of Spark.
`test_a_merge_keeps_a_matched_row_once` in `test_own_spark.py` has both kinds of Iceberg table.
