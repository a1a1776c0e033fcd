# The cluster as a value, and magnified data

## The problem

`SparkContext.isLocal` was read on 26 lines of `spark/`, and meant three things: that no executor can be lost, that nothing crosses a network,
and that a route is allowed which has no account of its rows on a cluster. So the embedded engine and a cluster ran different plans, and no test
could ask for a cluster's plan without starting one.

Small data hid a second difference. Nearly every query of a test or a small benchmark fits one task, so the routes of a full night were hardly run.

## The model

`ClusterModel` has two entrances, and choosing between them is the whole design.

| | Asked by | May differ from the truth |
|---|---|---|
| `ClusterModel.of(context)` | Operators, ledgers, reserves, the copies that `ShuffleBound` counts, the grid's cells | Never |
| `ClusterModel.planned(session)` | `ProbeOrder`, `RepeatedKeyFinder`, `JoinOptions`, `BroadcastPlanner`, `QueryReducer`, `LayoutDesigner`, the bound that sizes a copy | By `assume` in a test, and by `magnify` |

One model for everything would have been simpler, but an assumed cluster of 250 would then have multiplied the report's counts, and asked for second copies on executors that do not exist.

| Choice | Rejected | Why |
|---|---|---|
| The real model reads the scheduler at each call | A snapshot | Optimiser rules and the scheduler's callbacks ask only whether executors can be lost. A snapshot would take the backend's lock and walk all executors for each of them |
| A test's model is kept under a random key in the session's settings | A weak map by session; the model as text in a setting | Spark clones sessions, and their settings follow. Text would let anybody claim one process on a cluster, and so run probes that have no ledger |
| The shims are handed `twice` and `storesInput` | Importing the model there | Shims import nothing of ours |
| The limits on copies still follow the driver's heap | The smaller of the driver's and the executors' | This step was to change no plan. The smaller one is right, since the table is built on the executors; change `CopyCosts` when that can be timed |

## Magnifying

Thresholds are lowered, and no count is raised. The other way, a table that claims F times its rows, needs one line, but that number also feeds
bounds, estimates and limits, which would then be false.

- **The machines.** The factor alone cannot give them: 6 million rows on 4 executors, magnified 1,000 times, need 250 machines and not 4,000. So `holding(rows)` takes the largest
  table's rows: the layout's, or for a block without one its own. A first experiment had two factors that the user worked out.
- **Each real executor stands for one planned machine** (`executorLoad`). Shards, tasks over survivors and the work of a grid are sized by that. Tasks for each executor are then as at full size, and
  the total can be extrapolated from two sizes of cluster. The grid planner multiplies only the work that grows with rows, and not the fixed cost of a cell.
- **A floor of 1,000 rows.** Without it, a factor of 30,000 makes even the one row of a total too large to copy. The price is that up to 1,000 survivors are always gathered, so at large factors more
  queries get a single cell than would at full size. Factors up to a few thousand are nearly free of this, since the thresholds for gathering are about a million rows.
- **Any factor above 1 plans for a cluster,** even where the rows would fit one machine. The optimiser asks whether probes are allowed before it has seen a table. An assumed model is taken as it is, so a test can magnify on one machine.

A grid's cells are still laid out for the real executors. `spark.hypercube.workers` shows the cells of a larger cluster.

## Recorded strategies

`GoldenPlansTest` records grids over files, which a night hardly uses. `NightStrategiesTest` records, for ten queries of each of the seven nights, how often a query
takes each way of reading and joining, on one machine with 24 million rows and on 250 with 6 billion.

- **The queries are run.** A night chooses by its survivors' counts, so no plan exists before the reduction. That also lets the test demand one answer from both clusters, and rows within 1.5 times the first estimate.
- **It records counts of ways, and no plan.** Plans have expression ids and the tables' random names, and row counts would change the files with every better filter.
- **The tables have a few hundred thousand rows at most,** so the factor for 250 machines is in the tens of thousands, and the floor of 1,000 rows keeps more single cells than a full night would have. The files show changes, and are no forecast.
- DuckDB makes the tables on one thread, and the test fixes Spark's cores and pages and the memory of a cell, so that the computer does not matter.

The first records showed a fork that has since [been lifted](probes-on-clusters.md): blocks ran as probes on one machine, and never on 250.
