# A pandas total in a correlated subquery was NULL over no rows

**Found by.** A review of the documents. It was a known issue.

**How it showed.** `(SELECT how_many(t.id) FROM t WHERE t.k = a.id)` gave NULL, and not 0, for an account without rows. Stock Spark does the same.

**Cause.** Spark turns the subquery into an outer join with a grouping. For a row without a partner it evaluates the subquery's expression with each aggregate's
value for no rows, and takes that of a Python function to be NULL. [Our fix for other totals](rollup-totals.md) added a placeholder row by a union, and left correlated ones out.

**Fix.** `KeepGrandTotal` computes a Python total without keys as a group with a constant key, which is absent if there are no rows. A second aggregate gives
`if(count(*) > 0, first(total), raise_error(...))`. That expression is all that Spark evaluates for a missing partner, so the rule no longer asks whether a total is correlated.

| Other option | Why not |
|---|---|
| Call the function on no rows | That would be the right value, but Spark has no operator that starts Python for an empty group |
| `count(*)` beside the function | Spark refuses to mix pandas aggregates with its own in one operator |
| Fail where the value is NULL | The function may give NULL for rows that exist |

**Test.** `PythonTotalsTest`, with scalar, `IN`, `EXISTS` and lateral subqueries. It puts `sum` in the function's place after the rule has run.

**Cost.** A query for which NULL was right, as with a maximum, now fails too, as its uncorrelated form did. The message gives the way out, a `GROUP BY` in the subquery.
