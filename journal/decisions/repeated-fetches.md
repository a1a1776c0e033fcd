# Charging what Spark fetches again

## The problem

[The ledger](one-ledger.md) charged each of Spark's exchanges once. A task that failed and ran again fetched its rows again, and nobody counted that. In
`ChangingExecutorsTest`, a left join whose tasks each fail once fetched twice its estimate. Four more known issues were holes in the same account.

## Options for Spark's retries

| Option | |
|---|---|
| Refuse every retry that would pass the estimate | One lost worker would fail a query whose bound is exact |
| Ask the driver before each fetch, by an operator above every shuffle | It is exact, but comes between a shuffle and its vector pipeline or generated loop, and costs each task a round trip |
| Ask from an executor's plugin | Spark logs a plugin's exception and goes on, and a user's own Spark has no plugin |
| **Listen to the tasks, and keep a reserve** | It costs a calm run nothing. A task that is refused has been launched, so it may fetch for a moment |

On a cluster a bound is 4/3 of what it was, so 1.5 times it covers a second fetch of every row. `RepeatedFetches` adds up each partition's attempts. An attempt whose
executor was lost has no figures, and is taken to have read as much as the longest other one. When an attempt starts that would pass the budget, its job is cancelled with
`SLACK_EXHAUSTED`. Fetching every row twice is always allowed, so a mistake in a bound cannot make one loss fatal.

## The others

| Known issue | Fix | Cost |
|---|---|---|
| `limit-moves-uncounted-rows` | Under an analyst's limit, each task charges the rows that it sends on for an `ORDER BY` with a `LIMIT` | A round trip for each task |
| `pivot-outgrows-estimate` | The query that looks for the values is known by its form, and its estimate includes a bound for the pivot's own run | The estimate is a bound |
| `small-table-not-read-again` | A stored list or file keeps its scan, and a task that finds no copy reads it again. A checksum fails the query if the file has changed | The scan travels with each task |
| `limit-waits-for-an-earlier-block` | Under a bare `LIMIT`, the joins above the first block are left to Spark as broadcasts, if their other inputs are small | Those joins are not in a round |

We first only left those joins to Spark. It shuffled them, since the test's tables have no statistics, and all 120,000 pairs were still computed. They now get a hint.

`cartesian-outgrows-estimate` stays. Its readers are a program's RDD actions, which belong to no SQL execution, and the cure is to keep the join's output for them.
