# The check after the bug round

An independent tester held three records of commit `0b29d0e5` against [the promises](../../faults/PROMISES.md).
The checker found no lost write, no wrong or partial answer and no hang. **P19, P27, P39 and P47 broke.**

## Method

An earlier independent tester wrote the harness, which is not part of the project. It uses the cluster and the faults of `faults/`, with clients, some faults and a checker of its own.
Three clusters, each of five machines in network namespaces, ran side by side on one overloaded computer, with only the JVM's quick compiler. Each was struck for 16 minutes, in rounds of one to three faults.
The command line and PySpark sent loads, statements, rollbacks, queries, nights, expiries and backups. DuckDB replayed the writes in the order of their versions, and results were compared as multisets.
The checker rejected 4 of 13 mistakes that its self-test plants in the record of seed 11. The self-test did not reach the others.

| Run | Seed | Requests | Faults | Faults in rounds of several | Rounds of overlapping worker losses |
|---|--:|--:|--:|--:|--:|
| Mixed faults | 11 | 1,452 | 71 | 59 | 22 |
| Mixed faults, secure | 12 | 1,344 | 54 | 42 | 16 |
| Worker losses | 14 | 1,749 | 114 | 86 | 57 |
| All | | 4,545 | 239 | 187 | 95 |

The faults of a round begin 0.3 to 4 s apart, and count as overlapping. Two more faults missed their aim.
Faults: 119 `kill_busy`, 30 `kill_executor`, 19 `freeze_executor`, 16 `kill_two_executors`, 7 `isolate_machine`, 6 `kill_machine`, 4 `power_loss`, 3 `corrupt_shuffle`, 3 `kill_namenode`, 3 `kill_gateway`, 2 `restart_machine`, 2 `freeze_machine`, 2 `kill_executor_twice`, 2 `unanswered_reset`, 2 `partition`, 2 `kill_while_mending`, 2 `old_disk`, 2 `bad_scratch`, 1 `freeze_gateway`, 1 `cut_peer_link`, 1 `cut_peer_port`, 1 `unanswered_kill`, 1 `clock_skew`, 1 `freeze_daemon`, 1 `one_way_partition`, 1 `packet_loss`, 1 `wiped_disk`, 1 `freeze_namenode`, 1 `power_loss_everywhere`, 1 `corrupt_blocks`, 1 `full_disk`.

All 1,778 compared results were exact. The worst ratio of a query's shuffled rows to its first estimate in the audit logs was 1.49998 (45,442 for 30,295).

## What broke

- **P27:** seven runs of a `DELETE` whose subquery joins shuffled twice their first estimate, which fits the known issue [`change-outgrows-first-estimate`](../bugs/change-outgrows-first-estimate.md). No query passed 1.5 times.
- **P39, and so P19:** seven queries failed with `WORKERS_LOST` under several faults. The checker flags two, and excuses the others.
  Five said that the layout was lost too often, since `LayoutBudget` refused another building. Two killed executors were enough. Two cached DataFrames lost every copy of arbitrarily chosen rows.
  Five more queries, and three runs in nights, failed with `SLACK_EXHAUSTED`, which P28 grants and P39 does not. The nights ran theirs again, and completed them.
- **P47:** with seeds 11 and 14, stored blocks (`rdd_*`) were still in executors' scratch folders after the last query. The cause is not known. The harness does not unpersist a cached DataFrame whose action failed, and has not been ruled out.

None of these was reproduced by itself.

## What the checker excuses

- P39 passes `SLACK_EXHAUSTED`, and skips all DataFrames and the queries that make an arbitrary choice. P19 passes any error that says to try again.
- P37, P38 and P41 judge only requests that met exactly one fault. A fault lasts until the cluster is whole, and a pinned session's query meets every fault since its pin.
- P24 judges a stock client's error only under worker faults. P42 skips an attached night when all power is lost. P35 gives a night 500 s.
- `TABLE_CHANGED` always passes. On the secure cluster, so do a gap in the versions and a `VERSION_CONFLICT` with no known rival.
- Any failure of a forbidden request counts as a refusal, even an unreachable gateway.
- P27 counts `shuffled_rows` alone. `other_rows` are held only against the estimate and `most_rows_after_joins` together.
- P47 passes a layout's mapped files. P54 looks only for successful queries. The order of rows is never compared.

## Each promise

| Verdict | Rows | Promises |
|---|--:|---|
| **Broke** | 4 | P19, P27, P39, P47 |
| Held | 44 | P1 to P10, P15, P16, P17, P20, P22 to P25, P28, P29, P31, P33 to P38, P41, P42, P43, P49, P58, P80, P81, P82, P88, P100, P101, P102, P106, P110, P119, P125, N26 |
| Held, but only a part of the row was checked | 37 | P11, P13, P18, P21, P30, P32, P40, P46, P50, P51, P52, P54, P64, P67, P83, P84, P85, P87, P92, P94, P105, P109, P120, P122, N27, N28, N32, N35, N36, N45, N46, N49, N51, N56, N63, N68, N73 |
| Only the fault or setting was present: nothing went wrong, but nothing shows that the engine took that path | 11 | P12, P63, P68, P78, P89, P90, P93, P96, P104, P117, P118 |
| Not exercised, or not checked | 120 | P14, P26, P44, P45, P48, P53, P55, P56, P57, P59 to P62, P65, P66, P69 to P77, P79, P86, P91, P95, P97, P98, P99, P103, P107, P108, P111 to P116, P121, P123, P124, P126, P127, N1 to N25, N29, N30, N31, N33, N34, N37 to N44, N47, N48, N50, N52 to N55, N57 to N62, N64 to N67, N69 to N72, N74 to N89 |
