# An array that was computed from a `sequence` had no bound

**Found by.** A review of the limits in our documents, as a part of `unknown-input-has-no-bound`.

**How it showed.** A join above `explode(transform(sequence(...), ...))` was told 10^15 rows. So it was with `filter`, `reverse` or `concat`.

**Cause.** Counting [makes no array of unknown length](counting-never-ends.md). It reckoned the length of a `sequence` from its arguments only where that was the whole expression.

**Fix.** `OutputBound` follows the functions that add no elements down to the arrays that they read, and adds up the lengths of those.

**Test.** Three more cases of `FirstEstimateTest.anArrayIsNotMadeToLearnItsLength`.

**Cost.** Such a query scans an input once for each of those arrays.

**Still open.** A function over partitions, a live source and a `sequence` between the columns of two joined tables have no bound. The first two may give other rows when they are read again, so no count would hold.
They would have to be stored before the estimate, and their second copy would then move before it.
