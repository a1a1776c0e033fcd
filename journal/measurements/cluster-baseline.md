# The first races on a cluster

[Performance](../../docs/performance.md#on-a-local-cluster) has the method and the main figures, all of `739290dd`. Three runs of each night were planned for half an hour, and only one of each fitted.
That is too few to judge a change by.

## Securities

| | Wall, s | CPU, s |
|---|--:|--:|
| Four machines | 131.6 | 3,148, of which the executors 2,406 and the gateways 425 |
| DuckDB | 19.9, 17.3 | 511, 450 |
| ClickHouse | 40.1, 34.2 | 1,095, 932 |

Our second run was stopped when the time was up, before it had a figure. In the first, the night waited 38.2 s for its layout, had its first result after 47.5 s, and launched 11,533 tasks.
So a query cost the gateways 1.06 s, which is near DuckDB's 1.1 to 1.3 s for all of it. ClickHouse ran all 200 queries of the sample.

## Layered

**The executor of `m1` died during the night,** with default settings, a heap of about 16 GB and no injected fault. The night went on and completed. The race had deleted the cluster's logs, so the cause is unknown;
it now keeps them. The whole run took 862 s, with the peers' 165 s, their loading, our load and the cluster's start. ClickHouse ran all 50 queries of the sample.

## What the race costs

One run of the small securities race, with both peers, took 342 s in all. Before it, making both nights' data and answers and the peers' trials took about 570 s, and was cut short by a time limit,
so these two runs' totals include some of that work. The timed parts do not.

## The gateway's load

`bench/run gateway --queries 8 --machines 4 6 --warm-up 1` ran once at the same commit, on a machine with a load of over 70. All 50 answers match DuckDB's. Sixteen executors have not been run.

| For each query of the whole night, magnified 3,000 times | Tasks | Messages | Gateway's CPU, s |
|---|--:|--:|--:|
| 4 executors | 191 | 4,044 | 2.4 |
| 6 executors | 232 | 4,788 | 2.8 |

Single queries had 1 to 708 tasks on four executors. The first four had 149, 10, 77 and 433, and without magnifying 2, 1, 1 and 40. So short a warm-up leaves the JIT compiler in the CPU time.
