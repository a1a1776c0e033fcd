# Under a covering query, a scan reported too few filtered rows

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** A scan's `filtered_rows` were those that its covering query had left, and not those that pass its own filters.

**Cause.** The reduction samples only the rows that it starts from, which is what its passes are planned by.

**Fix.** Under a cover, the report takes the figure from the sample of the whole table by which the covers were chosen.

**Test.** `ReducedQueriesTest.aScanUnderACoverReportsTheRowsThatPassItsOwnFilters`.

**Cost.** None to speak of. That sample has already been filtered for each query of the batch.
