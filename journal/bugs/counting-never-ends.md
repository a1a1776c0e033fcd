# The counts for a bound could outlast the query by hours

**Found by.** A tester who read the fix for the first estimate.

**How it showed.** A query exploded `sequence(opened, closed)` for the accounts that a join had kept, and grouped the days. Another read five rows of a left join over a generator.
Spark's joins answered both in seconds. With ours, neither had an estimate after a minute.

**Cause.** To learn the longest array, `InputCounts` made it for every row of the table, also for those that the join drops, whose date of closing was in the year 9999.
And it counted all the rows of a join's inputs, although a limit would stop the query after the first few.

**Fix.** The length of a `sequence` or an `array_repeat` is reckoned from its arguments, and no other array that needs one is made. Below a limit, the bound goes by whole tables, unless a grouping, a sort, a window or a block in between reads every row anyway.

**Test.** `FirstEstimateTest.anArrayIsNotMadeToLearnItsLength` and `theRowsBeyondALimitAreNotMadeToBeCounted`.

**Cost.** The bound of Spark's joins below a limit no longer knows what their filters drop. It is 10^15 if an exploded array is computed from a `sequence`.
