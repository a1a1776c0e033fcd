# A ROLLUP over no rows had no total, and a total was sorted by the wrong value

**How it showed.** `GROUP BY ROLLUP (src)` over a join without matches gave no row, where SQL has `(NULL, 0)`.
`GROUP BY ROLLUP (dst) ORDER BY count(DISTINCT dst) DESC LIMIT 1` did not give the total. Stock Spark does both.

**Cause.** Spark copies each row once for each grouping set, and groups the copies, so no rows make no groups. In ORDER BY it resolves `dst` to the
copy's key, which is NULL in a total, and then moves the function into the aggregate.

**Fix.** `KeepGrandTotal` adds a placeholder row to each set without keys, and a FILTER that skips it to each function that would count it.
`AggregateOriginalKeys` puts the input's column back inside aggregate functions.

Two other designs were weighed and not built. A UNION with a total that is kept only if the input is empty would compute the input, often a join, twice.
A spare total above the aggregate, dropped if a real one exists, would shuffle all groups a second time.

**A wrong guess.** We took the FILTER to be enough. Beside a DISTINCT, Spark computes the arguments first, so the placeholder made `60 / coalesce(amount, 0)` fail.
A FILTER on a DISTINCT also made Spark fail on an ordered `listagg`. Computed arguments are therefore NULL for a placeholder, and common functions that skip NULLs get no FILTER.

**Python.** A pandas aggregate function takes no FILTER, and Spark never calls it on no rows, not even without a `GROUP BY`. NULL would be wrong for a function that counts.
So a window over each group, which needs the aggregate's own shuffle and sort, drops the placeholder, or fails the query if it is alone (`PythonTotalsTest`).
A total without keys is [computed as a group](correlated-pandas-total-is-null.md).

**Test.** `GroupingSetsTest`, against DuckDB.
