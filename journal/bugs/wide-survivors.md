# A single cell was sized by the average row

**Found by.** The audit of `167f65e`.

**How it showed.** A filter picked the one row in 50 that had a memo of 20 kB. Fetching those 400 MB exhausted the heap, which was taken for a lost
layout, nine times over.

**Cause.** `SurvivorPlacement` multiplied the survivors by the sample's average row. Survivors that were read in place came 65,536 at a time whatever
their width, and told Spark that a string has 20 bytes.

**Fix.** After a reduction, the members add up the bytes of the survivors' strings. That figure decides on the single cell, and is in the scan's
statistics. A chunk of survivors has at most 4 MiB of strings, and the sample of a layout that goes to the driver 16 MiB.

An input that computes a value of unknown size, as `repeat` does, rules the single cell out, since it may also fail. So does a table with
strings that is not laid out. Such a block gets a grid, which is slower.

**Test.** `GuessedSizesTest.aSingleCellIsSizedByItsOwnRows`, `aSingleCellHoldsNoValuesOfUnknownSize` and `wideSurvivorsAreReadInSmallChunksAndSayHowLargeTheyAre`.

**Cost.** A reduced query that reads strings sends one more message to each member. A string counts four times towards a single cell, since it is held
that often.
