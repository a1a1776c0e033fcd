# Stored rows that could be computed again failed their query

**Found by.** The fault runs' check `what_can_be_computed_again_is`, and a reader of the guarantees.

**How it showed.** Both executors that stored a partition were lost, and the query failed with "Every copy was lost". That happened to any stage that a task read directly,
and to rows such as the first 3,000 by a unique key.

**Cause.** Only a temporary table could have its stage computed again, and only if the plan proved that the stage makes no choice.

**Fix.** Each stored partition has a digest of its rows. A reader that misses one asks `StageLineage`, which computes the lost partitions again and accepts them only if their counts and digests are the same.
So no choice is mixed with another, and no rule about plans is needed. The stored inputs of a block are treated alike.
The reader gives its slot back, and its stage is offered none until the rows are ready. Tasks that wait for a temporary table do so too, once they have left no slot to compute in.

Everything is granted before it moves: what the lost partitions had fetched from shuffles, their second copies, and each further laying out of a temporary table.
A stage's blocks also got a whole new retry budget when the stage ended, and could spend it or lend it to the same query. The query now pays for that budget before it runs them again, and they lend only what they had left.

**Cost.** Every stored value is hashed once, whose time was not measured. A recovery that would pass 1.5 times the estimate now fails with `SLACK_EXHAUSTED`, or with `WORKERS_LOST` under a temporary table, where it could go ahead before.
A computation that never ends is given up after ten minutes or five times its first duration, and no longer after one minute.

**Tests.** `ComputedTablesTest` has both cases, and `ChangingExecutorsTest` kills every executor under a direct reader. `RepeatedLossesTest` has rows that come out differently, the limit on fetches and the waiting tasks.
`ShuffleAccountingTest` has the renewed budget.
