# A sort after the last join was in no estimate

**Found by.** The audit of 167f65e.

**How it showed.** A join whose output was sorted moved 9 times its estimate.

**Cause.** The estimate covered joins and their inputs, and nothing that followed the last one.

**Fix.** `ShuffleBound` also bounds the rows that feed no join. That figure, `most_rows_after_joins`, is told with the first estimate and kept apart from it, so that an exact estimate stays exact.
It goes by the degrees of whole tables' keys, and not by what passes their filters, so it is loose. It is only told: no step is refused for it.

**Test.** `FirstEstimateTest.theRowsThatMoveAfterTheLastJoinHaveABoundOfTheirOwn`. The fault checker holds all of a query's rows against the two figures together.

**Cost.** The first query that groups or sorts a join's rows scans each key column of its tables once more. The gateway remembers the result for each loaded table. Other sources are scanned by each such query.
