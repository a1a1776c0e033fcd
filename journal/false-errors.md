# False errors, and who runs a query again

## The problem

Three kinds of plan evaluate expressions on rows that the query as written would not: one whose reduction leaves a group in part, a single cell, and a query in
stages. Such rows never reach the answer, but one may divide by zero. The engine used to store the result of such a plan on two executors, and after an error
ran the query again as it was written. Stages had a second mechanism of the same kind.

That broke the fourth promise. The second run belonged to the same query, and shuffled rows that the first estimate had not counted. It followed *any* error that
was not the engine's own, so a mere fault could cause it. The stored result also cost every such query a job and a copy, and failed it if two executors were lost together.

## The options

Only the last was built. The plans of the second are those that it falls back on, so their cost could be measured.

| Option | |
|---|---|
| Run again only after an error of evaluation | Three lines. The exception to the promise stays, and so does the stored result |
| Never let such a row reach an expression that can fail | Keeps the promise outright. But under ANSI rules nearly every bound can fail, as `sent_at + INTERVAL 3 DAY` can, so windows and aggregates would be computed in full |
| Drop the incomplete groups | The set of wanted keys would have to be shipped to every grouping. It does nothing for single cells or stages |
| Remember in the driver which queries have failed | There is no good key: `now()` and `rand()` change the plan, and a failover loses the memory |
| **Fail the run with a code, and let the client make a second** | Each run has its own id, estimate, report and line in the audit log, as after `SLACK_EXHAUSTED`. Both mechanisms and the stored result go |

A plan of those three kinds is *optimistic*. A caller gets one only if it has undertaken to run the query again: `./hypercube` asks for it, and a batch has it by default. Everybody else, and every
second run, gets a reduction that passes no grouping which it might cut, a grid in place of a cell that might fail early, and no stages. So a notebook never sees an error that
depends on whether a night has left a layout behind. It pays for that in speed, unless it calls `run` with `optimistic => true`.

Only an error of evaluation gets the code, by its type or SQLSTATE. A lost executor or a full disk passes as it is.

## Measured

The first 40 queries of the layered night (seed 43) at scale 2, announced as a batch and run one at a time on four cores of a busy machine. One cold run each, with the start and the layout. Both gave as many rows in all.

| | Optimistic | Never optimistic |
|---|---|---|
| CPU seconds | 189 | 344 |
| Rows that the joins shuffled | 0.6 million | 21.7 million |
| Rows that Spark shuffled | 0.05 million | 5.8 million |

21 of the 40 had an optimistic plan, and none of them failed. So preventing false errors outright would cost a night far more than its rare second runs.

The fuzzer found nothing in 4,080 layered queries (seeds 7000 to 7003 and 7100 to 7129), one in five of them without optimism. We expected it to meet some false errors, and it met none, so
only written cases test the second run: `WitnessRulesTest`, `LostLayoutTest`, `ComputedTablesTest`, `SecondRunTest` and `faults/queries/layered/again.sql`.

## What is left

A query in stages still fails if both executors that store a stage are lost. Computing the stage again would shuffle its rows a second time, so it is reported as `WORKERS_LOST`, and a night runs it again.
