# A MERGE without WHEN MATCHED saved a row once for each of its partners

**Found by.** An independent tester.

**How it showed.** `MERGE INTO accounts USING transfers ... WHEN NOT MATCHED BY SOURCE THEN DELETE` saved 800 rows for 8 accounts, and succeeded.

**Cause.** Spark's plan for a table that rewrites files copies a matched row once for each joined pair. Its check for a row with several partners is off when there is no `WHEN MATCHED`.

**Fix.** `UnchangedMatches` adds a `WHEN MATCHED` clause that never applies. Spark then numbers the table's rows and checks them, and a window keeps one pair for each number.
A semi join would move fewer rows, but the inserts would then need a second reading of the source, which may choose other rows.

**Test.** `ChangesTest.aMergeKeepsARowThatItLeavesAloneOnceHoweverManyPartnersItHas`.

**Cost.** Such a statement sorts its pairs, and the source's unmatched rows go through one task. That was not timed.
