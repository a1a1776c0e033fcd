# Four of Spark's optimisations, and three bugs of Spark 4.1.3, gave wrong answers

**Found by.** The audit of `db1bdbe5`, against DuckDB. `--pairwise` shares these answers, so no comparison with Spark could see them.

**How they showed.**

| Case | Cause |
|---|---|
| A join on `NOT (x = y OR both are NULL)` gave extra tuples | `OptimizeJoinCondition` writes `<=>`, which is false where the original is NULL, anywhere in a condition |
| `EXCEPT` filtered by the wrong column | `ReplaceExceptWithFilter` matches columns by name |
| A top-N lost its sort | `PushProjectionThroughLimitAndOffset` moved the projection that `BETWEEN` makes, with its subquery, below the LIMIT. Our barrier looked only at SELECT lists |
| A collated key lost its matches | The runtime Bloom filter hashes bytes |
| A 10% sample of a WITH had 1%; `regexp_instr` miscounted beyond the basic plane; `array_distinct` kept both zeros | Mended in Spark 4.1.4 |

**Fix.** The build takes Spark 4.1.4, and `SafeSettings` turns the four optimisations off.

- Excluding `OptimizeJoinCondition` alone would leave a join on `x = y OR both are NULL` with no key, and so make it quadratic.
  `NullSafeJoinKeys` makes the key where only AND and OR lie above it.
- A rule that removes only the Bloom filters of collated keys was considered. Spark adds the filters after the last of an extension's
  logical rules, so it would have had to edit physical plans. They are off for all keys.
- An extension cannot give a session its settings at the start, so a rule adds them as a query is analysed. A gateway adds them to its
  own configuration as well, or they would look like an analyst's settings and be sent again at a failover.

**A wrong guess.** We expected 4.1.4 to make `PositionalParameters` needless. It mends `SparkSession.sql`, but Spark Connect exists only
as 4.1.3, whose planner has a copy of the same bug. So a command's values now arrive in order and a query's do not. Deleting the class
would mix up queries, and keeping it unchanged would mix up commands. It now reorders only when Connect's planner is the caller.

**Test.** `SafeSettingsTest`, which also asserts that stock Spark is wrong; `SparkVersionTest`; `test_parameters.py` for both paths.

**Cost.** Not timed. Spark's own joins over scans of more than 10 GB, as under `--pairwise`, lose their Bloom filters.
