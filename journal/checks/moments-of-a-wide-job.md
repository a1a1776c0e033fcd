# Faults at the moments of a wide job, and between a change's readings

A launch or a relay's hop lasts microseconds, so a fault that waits for a running thread seldom meets one. `faults/run wide` and `faults/run draws` set a breakpoint
in every executor with the JDK's `jdb`, and strike the first that stops there. The engine needs no hook for this, and the evidence names the thread and the method.
A relaunch is known by an executor that is given one job's number twice. All runs had four machines, 100,000 transfers, and a computer with a load of 55 to 280.

| Run | Faults | Results that equal DuckDB's | Failed queries |
|---|--:|--:|--:|
| The suite's `wide` | 4 | 132 of 132 | 0 |
| Ten other blows and moments, followed by the three below | 10 | 304 of 304 | 0 |
| Two runs of eight more, with frozen and cut-off relays of shuffles and broadcasts | 8 | 335 of 335 | 1 |
| `stored --seed 7 --faults 4`, with `directPeers=0` | 4 | 167 of 167 | 0 |

The second run made no final list of versions, so its answers were compared by the versions that its loads were acknowledged as. The last left no scratch file.
The one failure was a `SLACK_EXHAUSTED` of a query that lost two executors, under `freeze_at_relaunch`.

## With a safeguard taken out

| Taken out | Fault | The checker |
|---|---|---|
| Lost lanes are launched again | `kill_at_launch` | Broke: a query failed for one loss |
| What no relay brings is left to Spark | `cut_at_shuffle_reader` | Broke: two queries failed for one loss |
| Those below a silent relay are asked again, in place of being given up | `freeze_at_tree_relay` | **Kept.** No query failed. Only `TreeCallerTest` holds this |

None was taken out for a relaunch. That takes two losses, for which the checker excuses a failed query, though not a wrong answer or a hang.

## A change's subquery

An `UPDATE` by a window's ties, a `DELETE` by a `LIMIT` and a `MERGE` by a `LIMIT` with ties each changed exactly their ten rows when the second reader of the stored rows was killed.
When all four executors were killed there, each failed with `WORKERS_LOST` and changed nothing. With default settings one exchange served every copy of the subquery, and the rows were read once,
so the run turns `spark.sql.exchange.reuse` off. Spark refused a `MERGE` whose source called `rand()`, before any stage was made.

## Also found

- `network_bytes` now has the tasks' code, which was 7% of the tiles' bytes in `RelayingExecutorsTest`. That test now measures the code with 300 rows and subtracts it, and keeps its tolerance.
- From the code, and not tried: an executor that restarts on its old port during a job may take a second copy that is recorded under its predecessor's id. No reader finds that copy,
  so a further loss has the rows computed again, or fails the query with `WORKERS_LOST`.
