# Three testers at `5fadf869`, and a new tester for each group of fixes

All the testers were models that had not written the code. They drove the product from outside, on one computer that was heavily loaded, so the records are thin.

## The first three

| Part | Tried | Found |
|---|---|---|
| The core | 1,044 queries and 166 changes against DuckDB, beside a standing layout | [A MERGE that multiplied rows](../bugs/merge-by-source-multiplies-rows.md), [inexact averages](../bugs/short-decimals-averaged-in-doubles.md), [a dropped case conversion](../bugs/nested-case-conversion-dropped.md), and three refusals |
| The operator's tools | Five secure coordinators, old and full disks, `accept-loss`, 7 backups under faults | [A rollback that shared a private table](../bugs/rollback-shares-private-table.md), [a feed that overtook a restore](../bugs/load-overtakes-restore.md), backups that passed damaged nights, a killed restore's room, and a status that stays ready |
| Clients, and the record | 1,808 requests, 236 versions and 44 faults on five machines | [dbt without its settings](../bugs/dbt-goes-on-without-its-settings.md), [a saved write that was called cancelled](../bugs/interrupted-write-is-saved.md), and [an outage that was](../bugs/outage-is-called-a-cancellation.md) |

The record lost no acknowledged data, and none of its 502 compared answers was wrong. Its checker first rejected 20 of 20 planted mistakes.
Of 241 promises, 77 held, 18 held in part, 10 broke and 136 were not exercised. The broken ones concern a failed write that was saved, the codes of errors, dbt across a failover, and a lost gateway's requests.
It had no secure cluster, old or full disk, paused NameNode or skewed clock.

## After the fixes

Every group of fixes had gaps or regressions, which a new tester found within half an hour. The entries in [bugs](../bugs/README.md) name them.

| Fixes | Held | Found |
|---|---|---|
| Versions, writes, the dialect, dbt, the storage's members | 340 answers of older versions under 5 kills; 24 writes beside stock Spark; 1,507 rows across a change of `storage` | A regression in `//`, and four gaps |
| Writes in doubt | 81 changes saved once through 24 doubts; the fence after a restore, a restart and an upgrade | Keys that protected nothing, and a commit on another thread |
| Backups and records | A store, nights and a backup of `5fadf869` opened whole, and the backup restored on a secure cluster | Damaged nights that were passed over, and a `DROP VIEW` that removed a damaged table |
| Subqueries, functions, MERGE | 321 random correlated queries; about 35 MERGEs | Three regressions, and three gaps |
| Results, `--since` and sweeps | About 55 forms of chain; about 40 reads of others' results | Five, of which the worst let a threshold in a chain's second query miss its alerts |
| A layout that is short of room | 226 answers from trimmed or cramped layouts | Queries that failed with `DISK_FULL` after a loss |
| Groupings and averages | About 150 queries | Two wrong answers, and four regressions |

No tester has tried the fixes of these finds. Those that stay open are among the [known issues](../../README.md#known-issues).
Most new tests were not run against the code without their fixes, and few were repeated.
The testers also read the existing tests that the first fixes had replaced. Two are a little weaker: that of a damage report allows the report a moment to arrive, and `ResultsTest` has no first scan of deleted files.
