# `randomSplit` of a join lost and repeated rows that differed only in a map

**Found by.** A tester of the clients.

**How it showed.** Of 5,989 rows, 1,491 were in neither split, and as many in both.

**Cause.** Spark sorts the rows before each split, by the columns that have an order. A map has none, and a block gives tied rows in another order each time.

**Fix.** `HashBeforeRandomSplit` breaks the ties by the bytes of the row.

**Test.** `ActionsTest.randomSplitsOfRowsThatDifferOnlyInAMapGiveEveryRowOnce`.

**Cost.** Tied rows are serialised to be compared.
