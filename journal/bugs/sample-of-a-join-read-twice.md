# A sample of a join, or any other choice over one, differed between its readers

**Found by.** The audit of `167f65e`.

**How it showed.** An audit found some 300,000 rows in `chosen EXCEPT ALL chosen`, for a seeded `TABLESAMPLE` of a join. The same held for `max_by` and `row_number()` through ties,
and for a floating sum, which then did not equal its own maximum.

**Cause.** A block gives its rows in another order each time. Only steps that Spark calls non-deterministic were computed once, and only those kept Spark from inlining a WITH.

**Fix.** `ShareChoicesOverJoin` also computes once a sample, a LIMIT, an OFFSET, and a grouping or window that goes by the order of its rows, if it lies over a block and is read twice.
A wider rule was [once withdrawn](../decisions/meeting-spark.md) for four faults, and this one avoids them. It stores the step and not the whole WITH, so a sort above it stays. If a reader's filter may be
the guard of an error in a grouping or window, its joins are left to Spark instead. The first form of this fix had [bugs of its own](shared-choices-break-good-queries.md).

**Test.** `RepeatedChoicesTest.aChoiceOverAJoinIsMadeOnceForAllItsReaders` and `aFloatingSumOverAJoinEqualsItsOwnMaximum`. All five cases gave wrong answers.
A second reader found wrong answers for three more, which are now cases too: a `ROLLUP`, whose uses did not look alike, and an `OFFSET` or a sample of sorted rows.

**Cost.** The step's rows are stored on two executors, and its join runs once and not twice. Joins that are left to Spark take several rounds, and the plan says why.
