# A check of unions' copies, waiting queries and the DB-API driver

The check found no wrong answer, loss or leak. It ran at 621f146b, which still had the string digests of 50c62cd5. Nights ran on a local cluster of three machines
over 400,000 transfers, and every result was compared with DuckDB's as a multiset. The guards were tried at one secure gateway. Each trial ran once, and none is in the suite.

| What | Trial | Outcome |
|---|---|---|
| Unions' copies, witnesses and strings | 180 random queries over unions whose branches limit, deduplicate, group or rank, joined to small tables by numbers and text, with NULLs and subqueries. 14 more compare or group text | All equal |
| Results sent in groups | The client of a night of 160 queries was killed three times, and the night resumed | Every folder was whole after each kill, and all 160 were equal at the end |
| Counts that queries wait for | 30 cancellations at a night's start, in two nights. An executor killed as the first queries left the layout's wait, in two more | Only cancelled queries failed, and none hung |
| The estimate | The 989 reports of these nights | None shuffled over 1.5 times its estimate. Some estimates of the unions are very loose bounds |
| `SHOW TABLE EXTENDED` | 17 ways to name a schema, an earlier version, a public view over a private table, and a view whose table is gone | No private name, column or path |
| `spark.sql.catalogImplementation` | Four values, two of them variables | The setting stayed |
| Parameters | 69 texts with quotes, backslashes, variables and markers, in queries, arrays, maps, views and changes | All came back as sent |
| A change's outcome | 212 inserts, each raced by `cursor.cancel()`, `CALL cancel` or a timeout | 98 succeeded and were saved once. 114 raised `OUTCOME_UNKNOWN`, of which 3 were saved |

The cancellations and kills were aimed by polling `CALL queries()`, so they may have missed the moment at which one query counts for the others. `MemoTest` holds that moment at a gate.
A standby's warm-up was only read. The SQLAlchemy dialect refuses `regexp_match`.
