# A check of the relays, the confirmed lead, the checksums and the narrow indexes

A tester who wrote none of them held the clients' records against [the list of promises](../../faults/PROMISES.md), which gained P65 to P79.
Under 23 faults no load was lost, no result was wrong or partial, and nothing hung. Each run was made once, and kept all 37 checks.
**It is a small check, and none of its faults struck the last commit.** Each cluster had 4 to 12 cores of a computer with two to five times as much work as cores.

The *draft* is `794b6538` with the relayed tiles and the narrow indexes as they were shortly before they landed. It lacks the last changes to `FetchGroupQueue`,
`JoinStageScheduler`, `ShuffleFiles`, `HypercubeSettings` and the size of an envelope.

| Build | Run | Seed | Faults | Loads acknowledged | Results compared | Requests that failed |
|---|---|--:|---|--:|--:|---|
| `b497d924` | `layouts`, relaying, 5 machines | 8101 | 8: two killed executors, two cut links, a closed peer port, a frozen machine, a kill beside a cut link, a kill beside packet loss | 6 | 660 | None |
| `db1bdbe5` to `b497d924` | `upgrade`, 4 machines | 8102 | 4 restarts in turn | 19 | 159 | 2 queries and 2 loads of stock clients, whose gateway was restarting |
| `b497d924` | `cold`, 4 machines | 8103 | 1: a lagging disk, a loss of power everywhere, and a late coordinator | 5 | 39 | Among them 14 queries and 3 loads, all before the cluster had recovered |
| Draft | `layered`, relaying, 5 machines | 8104 | 4: two closed peer ports, a killed executor, a freeze beside a cut link | 8 | 321 | None |
| Draft | `layouts`, default settings, 5 machines | 8105 | 3: two closed peer ports, a kill beside a cut link | 5 | 553 | None |
| Draft | `deposed`, 4 machines | 8106 | 3: a busy NameNode, one in safe mode, and a paused one with a stopped journal | 31 | 44, beside 1,578 listings | A load and an `expire`, in safe mode |
| | **All** | | **23** | **74** | **1,776** | |

The runs on five machines had 200,000 transfers, and the others 100,000. All but the upgrade were ended by `--seconds`, before they had dealt every kind.
With relaying, 83 results report that their layout was lost while they ran. Shuffled rows were at most 1.50 times the estimate.

The upgrade went from Spark 4.1.3 to 4.1.4 one node at a time, which is more than the documents allow. Restarting all nodes together, as they say, was not tried.

**A closed peer port slows a layout's building, and the log does not say why.** Three buildings failed with only `TimeoutException: `, which names no executor.
One of them ended 15 s after the port had opened again. The longest request of those runs was a night of 68 s.

## Without faults

Tables of 66,000 or 110,000 rows had keys of seven types: both ends of each integer type, ranges of 8 to 64 bits, NaN and both zeros, decimals of 38 digits, and empty text.
They had NULLs, a key with 2% of the rows, and a tenth of the rows twice. Each got 18 queries, from triangles with inequalities to outer joins and windows, as an embedded night. DuckDB judged every row.

| Build | Seed | Settings | Equal | Wrong |
|---|--:|---|--:|--:|
| `e5f37677` | 8111 | `vector=true` | 177 | 0 |
| Draft | 8111 | Default | 180 | 0 |
| Draft | 8112 | `--no-reduce` | 198 | 0 |
| Draft | 8112 | `--no-reduce`, 7 workers, cells of 256 KB | 198 | 0 |
| `27261a7e` | 8112 | `--no-reduce`, the larger tables, cells of 1 MB, which 101 queries outgrew | 198 | 0 |
| Draft | 8120000 | `fuzzing/queries` | 300 | 0 |

**The first of these was not finished.** By the tester's mistake one table had a pair of keys 10,924 times, and the night was stopped. That table was left out of both runs of its seed.
Three other queries had not ended by then. They ended without the vector operators, and were not tried again with them.

A store without its `.crc` files answered, and a copy with one changed bit was refused. `CREATE TABLE` in `spark_catalog` was refused.

## Not tried

`strike`, `ledger`, a secure cluster, four of the five kinds of `cold`, a deposed NameNode that is cut off, a kill while snapshots gain their checksums,
more than five executors, and the vector operators under faults. The faults of `relays` were dealt by `layouts` and `layered`, and `kill_beside_frozen_executor` never came up.
