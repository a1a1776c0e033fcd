# Two ways in which an input raised an error on a row that an earlier join drops

**Found by.** A tester who read the fixes for errors on excluded rows.

**How it showed.** `(SELECT k, 100 DIV w AS z FROM a) JOIN good JOIN big` raised a division by zero on rows that `good` lacks, once `big` had a million rows.
On a grid, so did a `raise_error` or a map's repeated key above a `GROUP BY`. Spark answered.

**Cause.** Joins in place begin with the large input, and compute each copied one for all its rows. Unlike a grid, they cannot fall back on Spark's order.
And a grid fell back only for errors of SQLSTATE class 22.

**Fix.** If a block's conditions would not be tested in their written order, a copied input with a column that may fail is computed on trial. If that raises an
error, or the input is more than a scan, the block goes to a grid. The classes 23 and P0 count as errors in rows too.

**Test.** `ExcludedRowsTest.aCopiedInputComputesNoColumnOfARowThatAnEarlierJoinDrops` and `anErrorOfAnyKindInAGroupThatAJoinDropsIsLeftToSpark`.

**Cost.** Planning such a block runs one more job over the small input. On a grid it moves its large input.
