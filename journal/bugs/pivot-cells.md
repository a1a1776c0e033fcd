# PIVOT ignored collations, and counted an empty cell as NULL

**How it showed.** `PIVOT (sum(amount) FOR c IN ('wire'))` over a case-blind column missed a group that was spelled `WIRE`, and
`PIVOT (count(*) ...) WHERE card = 0` found nobody. Stock Spark does both.

**Cause.** Spark has two plans for a pivot, and no setting chooses between them. The one for numeric aggregates looks up each cell's position in a Java hash map,
which is also wrong for binary values, NaN and a value that is listed twice. It never computes an empty cell. The other plan does count such a cell as 0, but turns other
cells' rows into NULL, which `any_value` then picks.

**Fix.** `MendPivotCells` finds the position by SQL's equality where Java's differs, gives empty cells the aggregate of no rows, and lets `any_value` skip the NULLs.
One aggregate with a FILTER for each cell would have been shorter. It was not built, because it tests every row against every value, and makes an empty cell's `count(x) / count(*)` an error.

**Test.** `PivotTest`.
