# A join in a single cell's subquery passed the first estimate

**Found by.** The check under faults.

**How it showed.** A reduced query had a join in the scalar subquery of a filter. Its report listed a block that never ran, and its blocks added up to more than its estimate.
With a subquery of four hops, it shuffled 45,013 rows after an estimate of 12,016, and met no fault.

**Cause.** The first estimate prepared every block in a single cell's inputs, and in their subqueries too. But such a subquery is planned only when the cell begins, and is then reduced.
So another block ran in place of the one that had been estimated. A cell fetches each atom's survivors by themselves, and so may move more rows than a grid that folds a table's uses together.

**Fix.** `PreparedJoins.preparable` leaves out the blocks of those subqueries. They are bounded, reduced or not, as those in a grid's inputs always were.

**Test.** `FirstEstimateTest.whenASingleCellsInputHasAJoinInASubquery`.

**Cost.** Such a query's estimate was a bound already, and is now a looser one: 216,016 rows in the test. The query is spared the passes over whole tables for the block that never ran.
