# A broken fetch from a small mapper was paid from a budget that had no reserve for it

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** It was found by reading. On three executors, a lost one's cell is a third of the rows, and its part of the other two fetches up to
two ninths. Together they pass the half that may be fetched again.

**Cause.** A small map output was thought to come all at once. But it comes in one piece for each run of tiles, and the loss of the last piece
discarded the others.

**Fix.** `TileFetcher` keeps the runs that are whole, and fetches only the others from the split that is mapped again. The reserve for mappers with
several segments is now also kept where rows are few but wide.

**Test.** `RepeatedLossesTest.aFetchThatBreaksOffCostsNoRow` cuts the mappers' files short after the estimate.

**Cost.** On three executors, the estimate of a join with over 24 MiB of tiles for each is about 4% higher, as it already was with over a million rows
for each.
