# The clauses of a grouping were resolved out of order

**Found by.** Independent testers.

**How it showed.** With `explode` in the SELECT list, ranks and counts over a window included the groups that HAVING dropped. These valid queries were refused:

- `explode` beside `HAVING count(*) > 1`, `ORDER BY count(*)` or a ROLLUP.
- `SELECT src, sum(amount) AS amount ... ORDER BY sum(amount)`.
- `HAVING count(*) > 1 ORDER BY count(*)`, if the count is not selected.
- `HAVING grouping(src) = 0` beside a window.

**Cause.** Spark resolves HAVING and ORDER BY rightly only while they stand just above the aggregate, and its own rules put generators and windows in between. In ORDER BY, it also looks for an aggregate's argument among the results first.

**Fix.** Before resolution, `OrderClausesOfGroupings` lifts the generator above HAVING and the windows, and adds what the later clauses need to the aggregate as hidden columns. `SelectFromGroups` drops those again. Mending the plan afterwards would be too late, since the casts have by then been chosen for the wrong column.

The rule knows Spark's built-in aggregates and generators by their names. A user's own aggregate in ORDER BY, and a DataFrame that is sorted in a later step, are still resolved as in Spark.
A second tester found two orders that Spark resolves and the rule refused: `grouping` of an alias, and a key that GROUP BY names by its ordinal. The rule now leaves the first to Spark, and compares calls without case or qualifier.
That tester also showed `current_date` taken for a generated column, so that its test came after the window, and `GROUP BY 1` grouping by the argument of `explode`, as it does in Spark. The first is mended, and the second is refused.

**Test.** `GroupedClausesTest`. Spark's own SQL tests record the third refusal as the golden result of 24 statements, which now give DuckDB's rows and are listed in `exceptions.txt`.

**Cost.** Beside a generator, HAVING no longer reads a window's alias, nor the generated column from inside a subquery. DuckDB refuses both too.
