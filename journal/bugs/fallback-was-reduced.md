# A join that was left to Spark after an error met that error again in a night

**Found by.** A tester who read the withdrawal of the second run, with random queries that guard their divisions.

**How it showed.** A grouping with `100 DIV min(w)` and a correlated subquery was joined to a list that lacks the groups with a 0. Spark and `--no-reduce`
answered, and a night raised a division by zero.

**Cause.** The block met the error and left its join to Spark, but that plan was reduced in turn. Spark shuffles a table's groups before it finishes them, and
survivors' groups afterwards, which computes every column.

**Fix.** Once a block falls back, nothing more of its query is reduced, and the report says so.

**Test.** `ExcludedRowsTest.aJoinThatIsLeftToSparkAfterAnErrorIsNotReduced`.

**Cost.** Such a join reads its whole tables.
