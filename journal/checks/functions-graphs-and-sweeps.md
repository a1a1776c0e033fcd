# A check of stored functions, questions about the graph, and sweeps

It ran embedded, and on a secure local cluster of three machines whose executors had 2 cores and 1 GiB. The computer was overloaded, so no time means anything.

## What was wrong

| Flaw | Fix |
|---|---|
| **A sweep lost the unmatched rows of a FULL JOIN** whose ON clause had a parameter | [The flaw was Spark's](../bugs/correlated-full-join.md), in any subquery |
| A sweep failed if a subquery read a `WITH` that had a parameter, or if the query had `rand()`. Its trial with one row had not shown the second | Both get copies, and the trial has two rows |
| Nobody could call another's shared table function, since Spark's parser refuses a schema after FROM | `QualifiedTableFunctions`. A site's own parser still refuses it |
| By reading: a DataFrame kept the old value of a function that had only given an argument of `rings`, `range` or `VALUES` | Such rows are marked with the definition. A value that Spark keeps elsewhere, as for a PIVOT or a field's name, is still not noticed |
| By reading: a round's fetch was counted only at its end, and stored rows that a task read from another executor not at all | `AnnouncedRows`: writers tell the driver their rows, and a reader is charged before it fetches |
| By reading: nothing placed a search's visits beside its transfers, and `components` gave up its reservation while it still held its forest | The first level depends on the transfers, and the reservation lasts until the links are read |
| By reading: `""` in the file of `--sweep` made a column of numbers text | It is NULL |

A task that finds no slot beside its stored rows fetches them, in any round. So the bound on a cluster now allows for that, and is about `max_length` times as large.
Declining such a task would keep the old bound, but a task that reads several partitions could then never run.

## What held

- **Sweeps.** 98 queries were compared with a run for each of five rows, among them a repeated row, a NULL and one that matches nothing. They had every kind of join, totals, LIMIT and OFFSET, windows, `NOT IN`, set operations, grouping sets and recursion.
- **A night with a layout** swept `reach` over a triangle's accounts, `components` over a join, and a chain that called a private function. All equalled brute force.
- **Rights.** A shared function or view gave another analyst nothing of a private table or function, also through a default or a sweep's values. Nor did a sweep's second row get round the guard against `reflect`.
- **Losses.** An executor was killed in the midst of `reach` and of `shortest_paths`, with 16 hops over 1.2 million transfers. Their counts and sums of lengths equalled brute force.
  They counted 2.1 and 8.4 million rows, under bounds of 142 and 238 million. Without a loss, `reach` counted 1.7 million.
- **Memory.** `components` of 4.1 million accounts fitted. With 40 million it failed with `OUT_OF_MEMORY`, as did a search with 81 million visits, and no executor died. Spark tries the task eight times first.
- **A backup** of the cluster was restored to an embedded store, with its functions.
- **`TABLE(query)`** with repeated values, a NULL or no rows gave `rings` and `paths` what the array did.

No store of an older build was opened. A table's traits are written without the new field, so they are as before.

## Times on small and large inputs

Embedded, on 4 cores of a computer whose load was 100 to 200 on 32 cores, so they only rule out a cliff. Each is the second run in one shell, but a night is a command of its own.

| Seconds | 20,000 transfers | 12 million |
|---|--:|--:|
| A named night of two queries, of which one reads the other | 10.9 | 17.6 |
| `results`, of 999 and 599,559 rows | 0.5 | 0.7 |
| `result_changes` of the same | 1.4 | 2.6 |
| Replacing a stored function and filtering by it; the filter written out | 0.8; 0.3 | 1.4; 0.9 |
| `paths` of up to 3 hops from a table of 100 accounts | 3.1 | 15.3 |
| `rings` through that table | 2.0 | 10.9 |
| `reach` from it, with a time and `max_fanout` | 1.7 | 3.0 |
| `reach` from one account to everybody | 1.5 | 4.6 |
| `shortest_paths` with whole transfers as `hops` | 0.6 | 7.3 |
| `components` | 0.3 | 3.5 |

In another shell that `paths` took 13.6 CPU s, and 6.1 with the same accounts as an array. Both gave 6,021 paths.
