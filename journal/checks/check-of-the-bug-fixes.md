# Independent checks of the fixes for lost data and wrong answers

Each tester read some of the fixes, and tried to break them on the real programs. Each find has an entry of its own, or is a [known issue](../../README.md#known-issues).

| Part | Commit | Finds | What held |
|---|---|---|---|
| The operator's tools | `5dacbc98` | 7 | |
| The operator's tools | `e07b5c02` | 6 | Stores of `0206446c` and `db1bdbe5` opened whole, embedded and on a cluster, and took appends, statements, `expire`, a backup and a restore |
| The loader and the clients | `e07b5c02` | 10 | Exports of 300,000 rows from pandas, Polars, DuckDB, SQLite and Spark. Of 71 variants of one file, 8 were refused and none was misread |
| The answers | `e07b5c02` | 4 | About 650 other queries, most of them judged by DuckDB |
| A cluster under faults | `e07b5c02` | 1 | See below |
| The fixes of SQL and statements | `d27e03ed` | 7, of which the fixes had brought 3 | 542 random correlated queries, some of which Spark refuses as unsupported |

## The record of clients' requests

Five machines served 1,410 requests under 18 single faults: 7 cut links, 5 kills, 4 freezes, a loss of power and a wiped disk. Three struck ZooKeeper's leader. All 243 versions were replayed in DuckDB.

| Promises | Outcome | Cases |
|---|---|---|
| P1, P3 to P7, P80, P81 | Held | 275 acknowledgements |
| P83 | Held | 29 |
| P9, N73 | Held | 392 listings |
| P15 to P18, P22 | Held | 517 results |
| P20, P25, P42, P82, P101, P102 | Held | 29 nights |
| P27, P29, P34, P93 | Held | Up to 489 reports |
| P35, P36, P43 | Held | |
| P37, P66 | Broke: a worker that was cut from the leading NameNode alone held queries for up to 213 s | 3 cuts |

Not exercised: overlapping faults, a loss of power everywhere, old and full disks, secure clusters, backups under faults, and the exact triggers of the three losses in HDFS.
