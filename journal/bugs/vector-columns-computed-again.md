# A chain of computed columns took exponential time

**Found by.** An independent tester.

**How it showed.** A query with 24 months of interest as lateral aliases, read under a `CASE`, had not ended after 90 s.

**Cause.** A projection kept a column only if it was read for the whole batch. Once the batch had been thinned, each reader computed the column again with all that it reads in turn.
A column with two readers so doubled the work at each link.

**Fix.** `ComputedColumn` keeps each row that it has computed, whichever operator asks. It still computes no row that nobody reads, so a dropped row raises no error.

**Test.** `ProjectOperatorTest`. A chain of 12 links took 8,190 evaluations for two rows, and now takes 24.

**Cost.** Two arrays as long as the batch for each column that is read in part. It was not timed.
