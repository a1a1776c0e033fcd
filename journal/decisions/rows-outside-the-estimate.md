# The rows that have a figure of their own

A review of the limits in our documents listed four kinds of rows that `estimated_rows` leaves out. The promise is that rows stay within 1.5 times an estimate that comes first. We judge that none of them breaks it.

| Rows | Why not |
|---|---|
| A layout's | It serves a whole night, and may be there already. Each query [is told its figure](../bugs/layout-outside-estimate.md) before it is built, and is held to 1.5 times that |
| A reduction's filters | They are sets of keys, and no table's rows. Their ceilings are told before the first pass |
| Those after the last join | [Their bound](../bugs/sort-outside-estimate.md) is told together with the estimate. Adding the two would turn an exact figure into a loose one |
| Those of `--pairwise` | The option turns the planner off, to show what Spark alone does |

`FirstEstimateTest.whenALostLayoutIsBuiltAgain` and `theRowsThatMoveAfterTheLastJoinHaveABoundOfTheirOwn` hold the first and the third to their figures.

## Why `explain-reserve-differs` stays

With fewer than three executors, one may hold every cell, so the estimate needs a reserve of a third for its loss. With more it needs none. For `explain` and a later query to agree whatever happens between them,
either every estimate would carry that reserve and none would be exact, or the query would go without it and one loss could fail it. We took neither. The query's own estimate comes first and binds in both cases.
