# A table of long texts was broadcast

**Found by.** The audit of `167f65e`.

**How it showed.** A lookup in 400,000 accounts with 1.3 GB of notes exhausted the gateway's heap.

**Cause.** `BroadcastPlanner` took every string for 20 bytes and every array for one element, and a file without a count for a row in every few bytes.

**Fix.** Once a block could stay in place by its rows, `MeasuredSizes` reads the columns of no fixed width in the other inputs, and counts the rows of
files. Through an aggregate, a window or a limit, a column is bounded by the one that it is taken from. Anything else, such as a `collect_list`, goes
to a grid. The copied inputs together may take an eighth of the driver's heap.

**Test.** `GuessedSizesTest`, with strings, arrays, maps, an aggregate and a compressed file.

**Cost.** Planning such a join runs a job over each small input, also under `explain`. An input that computes a string above an aggregate is no longer
copied.
