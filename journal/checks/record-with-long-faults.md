# Three testers on the faster system

Three independent testers had about an hour each with `d6cc7ead`, on one overloaded computer and with small tables. None saw a table lose a confirmed row.

| Part | What held | What they found |
|---|---|---|
| The core, with spare shards, racks, a feed and little room | 2,964 answers equalled DuckDB's, in 63 nights and 456 lone queries, under 48 faults. The checker had no planted mistake, and no damaged spare was shown to be read | Six more forms of [a choice that is made twice](../bugs/with-chooses-twice.md). One deleted 0 of 100 rows, and stored 100 wrong values |
| The operator's tools and the connectors | The upgrade from `5fadf869`, with 160 reads on a secure cluster, its backup and its tutorial. 61 changes and three backups under five faults. 144 of 147 points at which S3 failed | Seven, the worst a `MERGE` on a site's own Spark that saved 800 rows for 8, and a failed append to S3 that was saved. One was a regression of the same day, by which giving up two expired manifests lost the store |
| The record | 3,165 requests on two secure clusters, under 63 faults of up to 150 s and clocks that were wrong by up to 25 hours. All 1,326 compared answers were right, and the checker rejected 20 of 20 planted mistakes | [A woken gateway undid confirmed calls](../bugs/woken-gateway-undoes-confirmed-calls.md), a fast clock blocked a table, and [stock clients got no code](../bugs/stock-client-gets-no-code-for-a-fault.md) |

One find is not fixed. A resumed night of `5fadf869` fails a complete result whose stored function's argument needs a cast. That argument is now checked, so the plan's digest differs, and the result might too. The changelog says to use a new name.

Not tried: five coordinators, a restore under faults, and Spark's JDBC driver, which could not be had.

## The promises

Of the 241 promises that the brief and the manual made at `5fadf869`, the record kept 92 and a part of 33, broke 5, and did not exercise 111. Four broke by the finds above, and the fifth only in the ways that the manual states.
