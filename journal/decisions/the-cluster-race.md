# The race runs on a cluster

## The problem

The race could time only the embedded store, and users run clusters. The two plan differently, so a gain in the race could be none for users. Nor did any figure show what a query
costs the one gateway at full size. [The baseline](../measurements/cluster-baseline.md) has the first figures.

## A cold night

| Option | |
|---|---|
| One cluster for all runs, with a new version before each, as `bench/run night` does | Its JVMs gain speed for minutes, so each run is another experiment |
| For each run: start, load, stop, start | Cold, but it loads every time |
| **Load an embedded store once, and let a new cluster take over a copy for each run** | Cold, and nothing that a night leaves in a store reaches the next one |

The first two were reasoned about, and not timed. A build's first cluster also makes the class archive that later ones start from, so that one is started twice.

CPU time is read from the kernel for each process that `cluster status` names. The engine's own counters would miss HDFS and the client, and the build under test should not report its own score.

## Fairness to ClickHouse

With sqlglot's translation and four settings for standard SQL, ClickHouse seemed unable to run 41 of 100 layered queries at scale 1. All 41 were our doing:

| Queries | Cause | Cure |
|--:|---|---|
| 32 | It writes timestamps with a zone, so right answers compared unequal | Take the zone off before the check |
| 9 | It has no `RANGE` frame of an `INTERVAL` | Count the frame in seconds |

Literals such as 0.96 are also made decimals, as a precaution. It then answered all of 100 layered and 100 securities queries rightly.

We had assumed that its default join order would serve it best. These are CPU seconds for 30 queries at scale 1, on four cores of a busy machine, one run each:

| | Securities | Layered |
|---|--:|--:|
| Defaults | 24.0 | 71.5 |
| The written join order | 2.7 | 49.0 |
| `join_algorithm = 'hash'` | 23.4 | 61.1 |
| No compiled expressions | 22.9 | |
| The better order for each query | 2.6 | |

So it gets the better of two orders, as DuckDB does. Sort keys and materialised CTEs were not tried, and might help it further.

## The gateway's messages

Spark's RPC layer has no counter of messages, and one of our own would miss whichever channel is added next. The kernel counts the segments with data on each connection, and `ss` shows them, so the benchmark sums
those between the gateways and the executors. Heartbeats are included: a night of `SELECT 1` has about 200 on four executors.

`spark_tasks` and `gateway_cpu_seconds` are differences of the driver's counters, like `executor_cpu_seconds`. Counting by job group would leave out other users' tasks, but also the layout's, which belong to no query.
