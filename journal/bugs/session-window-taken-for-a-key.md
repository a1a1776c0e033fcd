# A session window was taken for an ordinary key

**Found by.** An independent tester.

**How it showed.** "Sessions longer than 15 minutes" gave 0 rows for 120. A filter on the start invented sessions, and a second `GROUP BY` merged those of different accounts.

**Cause.** Below its aggregate, the session's column is each row's own span. Spark's optimiser does not know that, and its planner merges the groups of any key that
has the column's metadata, even one that was read from a file.

**Fix.** `MergeSessionsFirst` computes each row's whole session with three window functions, and removes the metadata. A barrier above the aggregate was the
other option. It would have left Spark's rewrite of several `DISTINCT` counts, our own reductions and the vector aggregates to be taught about sessions one by one.

**Test.** `SessionWindowsTest`.

**Cost.** The rows are sorted twice after their one shuffle, and no longer pre-aggregated before it. This was not timed.
