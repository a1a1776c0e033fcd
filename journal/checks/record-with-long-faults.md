# Three testers on the faster system

Three independent testers had about an hour each with `d6cc7ead`, on one overloaded computer and with small tables. None saw a table lose a confirmed row.

| Part | What held | What they found |
|---|---|---|
| The core, with spare shards, racks, a feed and little room | 2,964 answers equalled DuckDB's, in 63 nights and 456 lone queries, under 48 faults. The checker had no planted mistake, and no damaged spare was shown to be read | Six more forms of [a choice that is made twice](../bugs/with-chooses-twice.md). One deleted 0 of 100 rows, and stored 100 wrong values |
| The operator's tools and the connectors | The upgrade from `5fadf869`, with 160 reads on a secure cluster, its backup and its tutorial. 61 changes and three backups under five faults. 144 of 147 points at which S3 failed | Seven, the worst a `MERGE` on a site's own Spark that saved 800 rows for 8, and a failed append to S3 that was saved. One was a regression of the same day, by which giving up two expired manifests lost the store |
| The record | 3,165 requests on two secure clusters, under 63 faults of up to 150 s and clocks that were wrong by up to 25 hours. All 1,326 compared answers were right, and the checker rejected 20 of 20 planted mistakes | [A woken gateway undid confirmed calls](../bugs/woken-gateway-undoes-confirmed-calls.md), a fast clock blocked a table, and [stock clients got no code](../bugs/stock-client-gets-no-code-for-a-fault.md) |

One find is not fixed. A resumed night of `5fadf869` fails a complete result whose stored function's argument needs a cast. That argument is now checked, so the plan's digest differs, and the result might too. The changelog says to use a new name.

Not tried: five coordinators, a restore under faults, and Spark's JDBC driver, which could not be had.

## The fixes, tried by four more testers

Each had 20 to 40 minutes, on a computer with several times as much work as cores. So they could not judge speed.

| Fixes | Found | Now |
|---|---|---|
| Writes, readers, the fence and restarts | A `save` beside the store was still undone. A `LIMIT` read a crashed overwrite. A Hive overwrite appended. A damaged manifest on HDFS left the cluster "ready". A plain file was taken for Iceberg's | The first four are mended. The last must be renamed |
| `since`, choices, numerals, frames and heavy keys | Two new wrong answers: a missed appended transfer, and one draw for two seeds. A `DELETE` that newly failed, and gaps in `since` | Mended |
| The store's format, and memory | No loss in 390 changes under 7 faults. A guard was lost beside 401 `AND`s, and 30,000 brackets filled a heap | Mended |
| The second round of fixes to `since`, choices and readers | No miss in 206 random histories over keyed tables. Misses where the columns that no statement assigns are no key. A temporary view that draws anew, one form of which an earlier fix had mended and a later one broke again | Known issues |

No tester has tried the last fixes: `save` on the store's whole file system, the code for stock clients, the Hive overwrite, the damaged manifest, and the bound on broadcasts.
Nor has one tried `lay_out()` under a loss, packing during a failover of HDFS, copied tables in a small heap, or a real kill by the kernel.

## The promises

Of the 241 promises that the brief and the manual made at `5fadf869`, the record kept 92 and a part of 33, broke 5, and did not exercise 111. Four broke by the finds above, and the fifth only in the ways that the manual states.
