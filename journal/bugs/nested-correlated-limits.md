# A correlated LIMIT counted the rows of several outer rows together

**Found by.** The audit of `167f65e`.

**How it showed.** A `LATERAL` subquery with one correlated LIMIT inside another gave one row and not two. In one such query Spark's own
plan was right, and our fix for Spark had spoilt it.

**Cause.** If an operator above a LIMIT needs an outer column, Spark repeats the rows below the LIMIT for each of its values. It numbers
them in groups of only those outer columns that are mentioned below the LIMIT. `KeepCorrelationUnderLimit` made the operator above need such
a column, and so does any inequality, aggregate or computed column there. Spark also forgets the repeated rows if an equality further up
reads the same outer column. Random nested subqueries, compared with DuckDB, showed two more causes. Spark drops the sort if all conditions
below the LIMIT read only the outer row, and the rule did not look into a correlated WITH.

**Fix.** The rule mentions all the subquery's outer columns below each correlated LIMIT or OFFSET, in a filter that is always true. It also
keeps an equality in place if an operator below or beside it reads the same outer column. It keeps conditions on the outer row alone in
place, and inlines a correlated WITH first. Of 550 random subqueries 548 then agreed with DuckDB. The other two, which join below a UNION,
raise an internal error with or without the fixes.

**Test.** `SparkFixesTest.aCorrelatedLimitCountsTheRowsOfItsOwnOuterRow`. Seven of its eight queries gave wrong rows without the fix.

**Cost.** An equality that is kept in place costs a join with the outer column's distinct values.
