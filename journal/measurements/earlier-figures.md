# Figures of earlier builds

These were once the manual's figures. [Performance](../../docs/performance.md) has the present ones. A commit that is named here, but is not in the history, was squashed into a later one.
Those of the first section were squashed into `5dacbc98`. [The ladder](the-ladder.md) has the runs on real machines of 8 cores.

Unless a section says otherwise, they are from one 32-core machine (virtual, AMD EPYC, 125 GiB) that ran only benchmarks. Where a section names fewer cores, the benchmark was pinned to them,
and other benchmarks used the rest. A "local machine" is a group of processes on that one. A time is cold if the JVMs had run no query before.
The sections after [the layered night](#the-layered-night) predate the layout and the reduction. Their nights are `batch.py`'s, with its 13 query texts, on executors of one core.

## Embedded nights and the triangle

These are cold nights of `47afb433` on the embedded store at scale 24, with default settings and new query seeds, in turn with [the baseline](../../bench/BASELINE.md#the-nights-against-duckdb) `db1bdbe5` and DuckDB 2.0.1.
The virtual machine has 32 AMD EPYC cores and 128 GiB, and ran nothing else. Every run is shown, and ratios are of medians. No query failed, and all checked answers match DuckDB's.

| Night | Queries | Ours, s | `db1bdbe5`, s | DuckDB, s | Speed-up over `db1bdbe5` | Time over DuckDB's | CPU time over DuckDB's | First result, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Varied | 1,000 | 34.3, 32.2, 33.5 | 52.9, 50.4, 48.5 | 321, 306, 279\* | 1.5 | **0.11** | 0.073 | 12.9, 12.3, 13.5 |
| Layered | 100 | 31.3, 31.4, 31.2 | 257.1 (one run) | 45.4, 39.2, 31.3 | 8.2 | **0.80** | 0.74 | 20.8, 20.5, 20.7 |
| Marketplace | 50 | 50.2, 48.9, 45.4 | 90.0, 106.0, 94.9 | 27.6, 31.8, 28.2 | 1.9 | **1.73** | 1.48 | 21.3, 23.4, 19.5 |
| Securities, which nobody has tuned for | 200 | 27.5, 27.8, 28.4 | 61.6 (one run) | 7.6, 7.5, 7.5 | 2.2 | **3.7** | 2.9 | 14.8, 14.8, 15.2 |

\* Scaled up from DuckDB's time for 40 of the queries, drawn at random. Only those answers were checked. So small a sample is rough: another seed gave DuckDB twice this time.

**Only the varied night reaches twice DuckDB's speed.** The layered night ties with DuckDB's best run, and DuckDB wins the other two. On nights of up to 200 queries, 40% to two thirds of our time passes before the first result.
[The journal](racing-duckdb.md#the-nights-at-47afb433) has each run's CPU time, and earlier builds' figures.

```
git worktree add ../db1bdbe5 db1bdbe5
race="bench/run race --scale 24 --machines 0 --peers duckdb --checkouts ../db1bdbe5 ."
$race --nights varied --queries 1000 --sample 40 --query-seed 5204 --limit 150
$race --nights layered --queries 100 --query-seed 5201 --limit 400 --runs 1
$race --nights marketplace --queries 50 --query-seed 5202 --limit 200
$race --nights securities --queries 200 --query-seed 5203 --limit 300 --runs 1
```

Each command with `--runs 1` was followed by the same with `--runs 2` and no `--checkouts`.

The plain triangle over 60 million transfers was timed at `ea479521`, in three turns with DuckDB over the Parquet files, whose count it matches. [The journal](timing-the-narrow-indexes.md) has every run.

| Seconds, in each turn | `ea479521` | `db1bdbe5` | DuckDB |
|---|--:|--:|--:|
| The median of five warm runs | 1.98, 1.93, 1.82 | 2.21, 2.01, 1.90 | 12.7, 12.2, 11.6 |
| The worst of those five | 2.62, 2.46, 2.28 | 2.51, 2.62, 2.67 | |
| The cold run before them | 10.4, 9.1, 9.4 | 9.4, 10.3, 9.9 | |

```
./hypercube generate --transfers 60000000 --seed 1 --out DATA
./hypercube load transfers=DATA/transfers accounts=DATA/accounts devices=DATA/devices
./hypercube query bench/queries/01-triangle.sql --out OUT --repeat 6 --json
```

### Against the first baseline

This is [the night of `cf07cd8`](../../bench/BASELINE.md): 200 queries over 6 million transfers on six local machines, with loads beside it. The two commits took three turns, cold, pinned to 8 cores of the same kind of machine.
In every run all 200 answers match DuckDB's, no query ran twice, and the most that a query shuffled was 1.00 times its estimate.

| | `d99cd332` | `cf07cd8` |
|---|--:|--:|
| Seconds | 38.8, 45.6, 45.3 | 185.1, 170.0, 154.3 |
| **Speed-up, by medians** | **3.75** | |
| Median of completion, s | 32.1, 39.5, 36.2 | 167.2, 136.8, 135.2 |
| 95th percentile of completion, s | 37.3, 43.9, 43.5 | 183.2, 167.9, 151.9 |
| Million rows moved, in each run | 47.9 | 350.7 |
| Loads beside it | 7, 8, 8 | 34, 29, 25 |

```
night="taskset -c 0-7 bench/run night --machines 6 --cores 1 --memory 2g --loads-beside --no-pairwise --runs 1"
$night                                   # in a checkout of cf07cd8
$night --workload batch --warm-up 0      # in the later one
```

## The varied night

`varied.py` draws 135 forms in 200 queries. The VMs have eight cores and 32 GiB, and are shared: the same run differs by up to a third from one VM or hour to the next. A
cluster's gateway has such a VM to itself. A cold time includes checking the queries and building the layout. **Each figure is one run.**

```
bench/run night --connect URL --data URL --transfers 96e6 --no-pairwise [--queries 2000]
```

| Workers | Transfers | Queries | | Seconds | Our aim | Before the reduction |
|---|--:|--:|---|--:|--:|---|
| 4 VMs | 96 M | 200 | Cold | 119, 123 | 120 | 77 done when stopped at 330 s |
| | | | Cold, seeds 2 and 3 | 103, 122 | 120 | |
| | | | Warm, with the layout built | 53 | | |
| | | | The same with `--no-share` | 54 | | |
| | | 2,000 | Warm, with the layout built | 176 | | |
| 4 other VMs* | 96 M | 200 | Cold | 86 | 120 | |
| | | | Warm, and a worker loses power 35 s in | 56 | | |
| | | 2,000 | Cold | 188, 192 | | |
| 32 VMs* | 768 M | 200 | Cold | 165 | 180 | 40 done when stopped at 300 s |
| | | 2,000 | Warm, with the layout built, and `--parallel 64` | 195 | | Over four hours, extrapolated |

\* An earlier build, which reduced one block at a time. On one VM at 24 million transfers, in turn and cold, `6d3534a` of that kind took 103 and 87 s, and its successor 96 and 93 s.

**The answers in this table were not checked,** since DuckDB did not get through them on such a VM. At 24 million transfers, all 200 match on the 4 VMs.

- On 32 VMs, the 2,000 sent 0.28 bytes for each transfer and query, without the layout. The kernel counted 0.30, and we aimed for 1.5.
- Every tenth query of the 200 took 7.6 s on the 4 VMs, warm, and sent 236 MB. With `--pairwise`, none of those 20 was done when it was stopped at 240 s.
- A lone watchlist ring there takes 0.31 to 0.43 s once the layout exists. We aimed for 0.3.
- **A query costs the gateway 210 to 250 ms of CPU time,** with its compilers, where we aimed for 100. That was before [a query was planned only once](../decisions/fixed-costs.md).
- On 8 cores with 16 GiB, 50 of the queries took 2.8 times as long at 96 million transfers as at 24 ([the layout's storage](../decisions/storing-the-layout.md)).

**On one machine** of 32 cores, embedded and cold, at `530b2db` (`bench/run night --transfers 96e6 --no-pairwise`), the 200 took 98, 99 and 105 s. DuckDB was stopped when it had been timed on 99 of
them, which took it 276 s. Those 99 answers match in each run. We aimed for a fifth of DuckDB's time, and have shown only that **we take under 0.36 of it.**

**The night of 13 texts has become slower.** On that machine at 6 million transfers (`bench/run night --workload batch --no-pairwise`), cold and in turn, `d414503` took 14.8, 15.4 and 15.3 s, and `530b2db` took
24.8, 20.9 and 26.4 s. That is **1.62 times,** where we aimed for no loss. All answers match. Its queries used to share 13 rounds. In one more run, of 24 s, starting and checking took 8 s, and the first result came 10 s later,
after the layout and the first reductions in a cold JVM. The other 199 took 6 s.

**We cannot claim the 06:00 deadline yet.** The largest of these nights has an eighth of the transfers and of the cores that the full size has.

## The layered night

`layered.py` writes SQL as analysts layer it, over a remittance network with string and composite keys. These are 200 queries of seed 43 at scale 24, which is 37 million
payments. Before the [whole plan was reduced](../decisions/layered-sql.md), 60 of 100 were done after nine minutes on 16 cores, and the process then ran out of memory.

```
bench/run night --workload layered --scale 24 --query-seed 43 --no-pairwise
```

| | Seconds, each run | DuckDB | Answers |
|---|--:|--:|---|
| One machine of 32 cores, cold, at `530b2db` | 103, 109, 115 | 111 | All match in each run |
| One eight-core VM, cold | 330, 355, 356, 358, 365 | 236 | One run checked; all match |
| The same in 16 GiB, with a heap of 9.6 | 377 | | All match |
| 4 eight-core VMs, cold | 171 | | All match |
| The same, warm, and a worker loses power 35 s in | 117 | | All match |

All these figures are older than the [withdrawal of stages](withdrawals.md), and other fixes. At `08a5b9e9` the night takes [four and a half times as long](cost-of-the-fixes.md) on 32 cores (498 and 482 s, against DuckDB's 122), and about 50 GiB of scratch space in place of 6. It has little heap to spare, and one run of an earlier build ran out. It has not been run in 16 GiB again.
The VMs' runs are of several commits from `97e3355` on, one of them under a profiler. After the power loss no query ran twice, and none shuffled over 1.25 times its estimate.

**We miss our aim of half of DuckDB's time:** `08a5b9e9` takes four times as long as DuckDB on 32 cores. The earlier builds, which the rest of this section describes, took as long as DuckDB there, and 1.5 times as long on 8. On one VM, of 2,600 core-seconds, 970 go to Spark's tasks, 700 to building the layout and reducing, 400 to the JIT compilers, and 190 to planning.
Most of the tasks' time is that of about 25 queries which must group or number millions of rows before any bound applies, and Spark's operators take twice DuckDB's time for that.
In 16 GiB, scratch space reached 11.5 GB for 1.8 GB of tables, where we aimed for four times. Scale 96 and other seeds have not been run.

## Against DuckDB

`bench/run queries --transfers 60e6 --no-pairwise`; commit `e62a6c7`, embedded, 32 cores, all answers checked. Medians of three warm
runs. DuckDB reads the same Parquet files, in the better of its own join order and the written one. The phases are the last run's.

| Seconds | Hypercube | Its worst run | DuckDB | Ratio | Statistics | Map | Join | First, cold run |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 01 triangle | 2.36 | 2.75 | 13.12 | 0.18 | 0.3 | 0.2 | 1.6 | 10.3 |
| 02 triangle in order | 4.10 | 7.06 | 19.18 | 0.21 | 0.4 | 1.6 | 1.6 | 14.7 |
| 03 ring of four | 2.20 | 2.64 | 8.11 | 0.27 | 0.4 | 0.1 | 0.9 | 9.8 |
| 04 ring of five | 1.93 | 2.30 | 4.65 | 0.42 | 0.4 | 0.1 | 1.1 | 8.2 |
| 05 cross-border triangle | 2.61 | 2.88 | 15.60 | 0.17 | 0.3 | 0.2 | 1.4 | 9.2 |
| 06 shared device | 2.51 | 2.72 | 0.35 | 7.13 | 0.4 | 0.2 | 0.6 | 10.1 |
| 07 layering chain | 1.49 | 1.89 | 1.34 | 1.11 | 0.5 | 0.1 | 0.5 | 8.0 |
| 08 payee star | 2.65 | 2.91 | 1.58 | 1.68 | 0.4 | 0.2 | 1.8 | 9.5 |
| 09 scatter-gather | 2.49 | 2.77 | 2.83 | 0.88 | 0.4 | 0.1 | 0.8 | 9.9 |
| 10 pass-through | 2.73 | 3.13 | 9.95 | 0.27 | 0.5 | 0.2 | 1.0 | 9.9 |
| 11 watchlist ring | 1.10 | 1.30 | 0.76 | 1.45 | 0.8 | 0.0 | 0.1 | 5.8 |
| 12 closed today | 1.23 | 1.46 | 0.68 | 1.81 | 0.7 | 0.1 | 0.2 | 6.9 |
| 13 ring of eight | 1.47 | 1.74 | 8.02 | 0.18 | 0.6 | 0.1 | 0.5 | 7.6 |
| **All** | 28.87 | 35.55 | 86.50 | 0.33 | 6.0 | 3.0 | 11.9 | 119.9 |

We aimed for half of DuckDB's time in all, and a quarter on the triangle. **They take 0.33 and 0.18,** or 0.42 and 0.22 with our
worst run against DuckDB's best.

**Where the time goes.** The join takes 45%, statistics 23% and the map side 11%. The other 21% is planning, the gateway, and whatever
Spark does after the join.

**Where we lose.**

- 06 takes 7 times as long as in DuckDB, and 07 and 08 take 1.1 and 1.7 times. They have no large intermediate result to avoid.
- Very selective queries (11, 12) take up to 1.8 times as long. Collecting statistics is over half of their time.
- A new JVM's first query takes 5 to 11 s longer. With a new JVM for every query, DuckDB wins in all.
- At 12 million transfers on 16 cores no query takes under 0.7 s, and DuckDB wins six of the thirteen.

## Against Spark's own joins

`bench/run queries --transfers 12e6 --pairwise-runs 1`; commit `2b6ec7b`, embedded, 16 cores, all answers checked. Medians of three warm
runs, and **one** warm run of `--pairwise`, not tuned. No larger size was tried, for lack of time.

| Seconds | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | 11 | 12 | 13 | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Hypercube | 1.37 | 1.31 | 1.29 | 1.26 | 1.65 | 1.75 | 1.20 | 1.60 | 1.41 | 1.61 | 0.81 | 0.74 | 0.95 | 16.95 |
| `--pairwise` | 107.1 | 16.7 | 33.9 | 15.5 | 109.1 | 7.9 | 3.8 | 4.5 | 13.9 | 13.6 | 2.5 | 4.1 | 8.0 | 340.5 |
| Speed-up | 78.2 | 12.7 | 26.3 | 12.3 | 66.1 | 4.5 | 3.1 | 2.8 | 9.8 | 8.4 | 3.1 | 5.5 | 8.5 | 20.1 |

We aimed for a tenth in all, and no query above 1.1 times. **They take 0.050 in all, and 08 the most, 0.36;** with our worst runs, 0.058
and 0.40.

## Rows and balance

`bench/run queries --runs 0 --workers 250 2000`; commit `e62a6c7`, 6 million transfers, all answers checked. Rows are in millions.
"Charged" is the busiest cell's rows times the workers. The next columns hold the busiest cell against the mean of all workers, the
mean of the occupied cells, and a cell of the textbook cube without skew.

| At 2,000 workers | Cells | Shuffled | Textbook | Charged | / mean | / occupied | / textbook | Shuffled at 250 | Charged at 250 | / occupied at 250 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 01 triangle | 1,956 | 108.0 | 228 | 114.5 | 1.06 | 1.04 | 0.50 | 54.0 | 56.2 | 1.04 |
| 02 triangle in order | 1,936 | 59.1 | 228 | 65.5 | 1.11 | 1.07 | 0.28 | 29.6 | 32.7 | 1.07 |
| 03 ring of four | 1,848 | 120.5 | 340 | 138.9 | 1.15 | 1.06 | 0.40 | 40.6 | 50.5 | 1.15 |
| 04 ring of five | 1,455 | 200.2 | 499 | 292.9 | 1.46 | 1.06 | 0.59 | 51.7 | 81.5 | 1.12 |
| 05 cross-border triangle | 1,956 | 200.1 | 371 | 212.0 | 1.06 | 1.04 | 0.57 | 75.9 | 80.6 | 1.06 |
| 06 shared device | 1,998 | 50.3 | 64 | 52.7 | 1.05 | 1.05 | 0.82 | 24.9 | 28.3 | 1.05 |
| 07 layering chain | 1,998 | 80.5 | 309 | 82.1 | 1.02 | 1.02 | 0.83* | 21.8 | 22.8 | 1.04 |
| 08 payee star | 2,000 | 7.2 | 7 | 7.4 | 1.02 | 1.02 | 1.02 | 7.2 | 7.4 | 1.03 |
| 09 scatter-gather | 1,980 | 117.5 | 235 | 118.7 | 1.01 | 1.00 | 0.50 | 40.9 | 42.7 | 1.00 |
| 10 pass-through | 2,000 | 12.4 | 12 | 12.7 | 1.02 | 1.02 | 1.04 | 12.3 | 12.7 | 1.03 |
| 11 watchlist ring | 2,000 | 0.1 | 1,068 | 0.2 | 1.22 | 1.22 | 1.23* | 0.1 | 0.1 | 1.06 |
| 12 closed today | 1,998 | 19.8 | 41 | 20.2 | 1.02 | 1.02 | 1.02* | 2.8 | 2.9 | 1.02 |
| 13 ring of eight | 1,998 | 26.4 | 11,352 | 29.5 | 1.12 | 1.11 | under 0.01 | 5.6 | 5.9 | 1.06 |
| **All** | | **1,002** | **14,754** | **1,147** | | | | **367** | **424** | |

\* Against a textbook cube that is given our pruned and filtered inputs. 11's cells average 64 rows.

The textbook cube ships 14.7 times our rows in all, but 13 alone is 77% of its total. **For the median query, 01, it ships 2.1 times
our rows,** and for 08 and 10 no more than we do.

At `62fe65b`, the shuffled rows at 2,000 workers were the same, and so were the 1,147 million charged. The textbook's figure for 11 was then 54 million, which makes 13,740 in all.

We aimed for at most 1,475 million charged rows at 2,000 workers, and 528 million at 250. Every query took one round, with no fallback,
and shuffled 1.00 times its estimate. With `spark.hypercube.skew=false`, 08's busiest cell has 34 times the mean, and 10's 21 times.
[journal/measurements/fewer-rows.md](fewer-rows.md) has what each means saves.

**The merchant** is paid 2% of all transfers. With it the triangle takes 1.14 times as long as without, 1.51 s against 1.33 s. We aimed for
1.15, so **the median only just meets it, and two of the five pairs miss it** (1.18 and 1.50). `bench/run merchant --transfers 24e6 --runs 5`;
commit `4f66dca`, embedded, 32 cores, checked. Each time is warm: the best of four runs in one JVM. That is one cell, shared by its cores.
Three earlier pairs, on 12 busy cores, gave 1.13.

## The night of 13 texts

200 queries over 6 million transfers, on six local machines with one core and 2 GiB each, pinned to 8 cores. Every run has a new
cluster. Three runs each, taken in turn; all 200 answers of every night match DuckDB.

```
bench/run night --workload batch --machines 6 --cores 1 --memory 2g --no-pairwise --runs 1 --loads-beside --warm-up 0
bench/run night --workload batch --machines 6 --cores 1 --memory 2g --no-pairwise --runs 1 --unshared
```

| | Commit | Seconds | Best, worst | Half of the results by | Million rows moved | Charged |
|---|---|--:|--:|--:|--:|--:|
| Cold, loads beside: the [baseline](../../bench/BASELINE.md) | `cf07cd8` | 161.9 | 157.7, 175.6 | 149 | 351 | 351 |
| Cold, before [families](../decisions/families.md) and the batched join | `289fe43` | 82.0 | 79.4, 96.6 | 64 | 350 | 350 |
| Cold, with both | `2b6ec7b` | **32.2** | 30.8, 32.8 | 27 | 77 | 702 |
| Warmed by 10 queries, no loads: `--no-share` | `2b6ec7b` | 80.8 | 76.3, 88.0 | 50 | 338 | 338 |
| Warmed likewise, shared | `2b6ec7b` | **23.0** | 22.3, 25.4 | 19 | 76 | 686 |

**That is 5.0 times as fast as the baseline** (4.8 in the worst pairing). **Sharing makes it 3.5 times as fast** (3.0), and moves under
a quarter of the rows. It doubles the charged rows, since each query is charged for the whole round that it shared. The gain rests on
the workload: these 200 queries have 13 shapes. Compiling is much of what is left: on one cluster that stayed up, with 12 cores, three
nights in a row, each warmer than the last, took 21.0, 14.7 and 10.9 s (`e62a6c7`).

**An analyst beside the night.** During those three nights (`--query-beside 11`), a watchlist query was asked nine times. It took 1.4 s
in the median, which is 2.6 times as long as alone and warm, and **8.3 s at worst**. All answers match.

**With too little memory.** Against `7d3142d`, three runs each in turn on all 32 cores, all answers checked; the gains are those of all commits between.
The first two lines are warmed by 10 queries, and the last is cold.

| `bench/run night --workload batch --cores 1 --no-pairwise --runs 1` | Before, s | After, s | Ratio | After is |
|---|---|---|--:|---|
| `--machines 8 --memory 512m --transfers 12e6` | 52.3, 53.0, 53.1 | 34.0, 33.1, 32.8 | **0.62** | `9a8fc4c` |
| `--machines 16 --memory 1g --transfers 24e6` | 34.5, 34.7, 33.6 | 31.3, 31.6, 35.2 | 0.92 | `542f771` |
| `--machines 6 --memory 2g --loads-beside --warm-up 0`, where cells fit | 23.1, 18.0, 17.5 | 18.7, 18.7, 18.1 | 1.04 | `14ba348` |

**A gateway's memory.** Over 2,000 queries on 200,000 transfers its live heap stayed between 75 and 109 MB, and ended at 98. Its
resident size grows until it has touched its whole heap, which is [no leak](gateway-memory.md).

## Losing a machine

### A long query

Eight local one-core machines, on 12 cores of a busy computer. The ring of five in `bench/long-ring.sql` works from disk, and nearly all of
its time is the join, so a loss costs a whole cell. The machine that is struck also stores data. **One run each,** warm, after a calm one:

```
bench/run crash --machines 8 --cores 1 --memory 2g --transfers 24e6 --query bench/long-ring.sql --warm-up 04 --runs 1
```

| Commit | Fault | Calm, s | With the fault, s | **Ratio** | Shuffled / estimate: calm, with the fault |
|---|---|--:|--:|--:|--:|
| `5b154a9` | Kill at 25% | 90.7 | 109.2 | **1.20** | 1.00, 1.42 |
| | Kill at 50% | 88.6 | 94.3 | **1.06** | 1.00, 1.42 |
| | Kill at 80% | 85.8 | 100.6 | **1.17** | 1.00, 1.41 |
| `f9040f3` | Kill at 80% | 84.3 | 97.2 | **1.15** | 1.08, 1.42 |
| | Freeze at 80% | 89.2 | 100.3 | **1.12** | 1.08, 1.44 |

The aim is 1.3, and 20 s more for a freeze. The calm runs took 84 to 91 s as other work came and went, so a ratio is good to about 0.1; the worst
run with a fault is 1.30 times the best without. The first six answers match DuckDB, and the rest have the same rows as those.
The calm runs of `f9040f3` ship more because idle executors [take a slow cell's last pieces](../decisions/one-lost-machine.md).

On 8 one-core VMs, an earlier build missed 1.3 in four of nine runs of a 77 s query, by up to 1.45. It took 12 s to notice a loss, where it now
takes 4, and did not cut up a cell that had a helper. That has not been run again, and how warm those runs were is not recorded here.

### Sixteen queries at once

With no fault, no query shuffled more than **1.00** times its estimate, where 1.1 is promised: on the same machines, in a night of 200 queries
(`bench/run night --workload batch --cores 1 --parallel 16 --no-pairwise`), and in one of 32 with `--unshared` and four executors pinned to two cores. One run each,
at `5b154a9`, with answers unchecked. Help stops at 1.08 unless a machine crawls.

### A night

200 queries over 40 million transfers, on eight local machines pinned to 10 cores of a busy computer. Every machine works and stores. One is
killed when half of the results are out, and each ratio is to the night on seven machines just before. All are warm: a whole night ran first,
untimed, and 10 queries before each. The build is `675dcdd` with the
changes of `e251bb3` and `438b81e`. All 200 answers of every night match DuckDB, and no query shuffled over 1.38 times its estimate.

```
bench/run night --workload batch --machines 8 --cores 1 --memory 2g --transfers 40e6 --no-pairwise --runs 2 --kill gateway worker namenode
```

| | Seconds | Ratio | Queries run again |
|---|--:|--:|--:|
| 8 machines | 53.4, 60.8, 57.1 | | |
| 7 from the start | 58.2, 59.7, 65.9 | | |
| A worker's machine | 57.7, 65.8, 73.2 | 0.99, 1.10, 1.11 | 0 |
| The active NameNode's | 67.0, 75.9 | 1.12, **1.152** | 0 |
| The busy gateway's | 78.3, 85.1 | **1.35, 1.43** | 24 |
| One that had both of those | 94.6 | **1.63** | 24 |
| With `--gateways 2`: 8 machines, and 7 | 78.4, 91.2 | | |
| With `--gateways 2`: the busier gateway's | 80.0 | 0.88 | 12 |

The third runs come from a second cluster, with `--runs 1 --kill namenode worker`. Calm nights differ by up to 14%, and so may a ratio.

We aimed for 1.15. A worker's loss meets that, the NameNode's is on the line, and **the gateway's misses it,** by 20 to 25 s. Spark's executors die with
their driver, and take their compiled code and decoded columns along; the statistics, and the long round in flight, begin again. A night on two
gateways does meet the aim, but only because it is that much slower without a fault, so one stays the default.
[The journal](losing-a-gateway.md) has the details.

On 8 one-core VMs and 3 for the services, the earlier build `050190a` lost power in the same three ways, with 24 million transfers: 0.94 and 1.03 for a
worker, 0.87 for the NameNode, and 1.68 for the gateway, against 53 to 55 s. Of each night, 24 answers were checked.
Those VMs' own speed drifted, so these ratios are good to about 20%. How warm they were is not recorded here.

## On 32 to 1,000 VMs

One-core VMs of 4 GiB with 3 million transfers each, and three 8-core VMs for the services. Their traffic goes through tunnels that use
the same cores, and their processors differ by up to two times. The night has 200 queries. **Each line is one run.**
`bench/run night --workload batch --connect URL --data URL --transfers N` does the same.

![The night's seconds, and the rows that each worker moves, from 32 to 246 workers](scaling.svg)

| Workers | Transfers | Load, s | Commit | The night | Seconds | Half of the results by | Million rows moved for each worker |
|--:|--:|--:|---|---|--:|--:|--:|
| 32 | 96 M | 14 | `e5aaf1f` | Cold | 58 | 24 | 112 |
| | | | | Warm | 49 | 14 | 111 |
| 64 | 192 M | 18 | `e5aaf1f` | Cold | 98 | 34 | 99 |
| | | | | Warm | 63 | 21 | 97 |
| | | | | **Warm, after the day's load, and a worker loses power 30 s in** | **77** | 21 | 98 |
| 246 | 750 M | 22 | `542f771` | Cold | 221 | 65 | 244 |

Before [the out-of-core join](../decisions/sifting.md), a cold night with the day's load took 107 s on 32 and 154 s on 64, and one on 232 was stopped after 1,140 s.

At 32 and 64, 10 and 14 answers of a night were held against DuckDB and match, and at 64 all 200 are the same in every night. At 246,
DuckDB was not run: 4 answers match `--pairwise`, and 11, of as many shapes, match an unshared run on another grid. Every result of 02 has all the planted
triangles. With no fault, no query shuffled over 1.08 times its estimate. No executor's resident size passed 2,990 MiB in a night.

**Against `--pairwise`,** tuned, on 63 workers, at `e62a6c7`: the first 10 queries took 303 s and moved 4,357 million rows, with the same
answers. The workers were busy for 54% of that. With no idle time, twenty such samples would take 3,300 s, which is **42 times** our 77 s.
That is an extrapolation from another day's VMs, and the sample lacks the unfiltered triangles. Ours is a warm night; whether the sample
was is not recorded. We move 0.07 of its rows; the queries are *charged* for 0.65 of them.

**We miss our aim for scaling.** From 32 to 246 workers the cold night grew 3.8 times, and the rows moved for each 2.2 times. Each scans
the same number at any size, so with those counted the rows grew less still. We aimed for 1.25 times their growth, and have **1.7 at best.**
Folding saves shipping a tile and not joining it, so a cell's work grows faster than its rows. At 246, the cells' time went to:

| Ring of five | Cross-border triangle | Triangle | Scatter-gather | The other nine shapes |
|--:|--:|--:|--:|--:|
| 31% | 24% | 14% | 7% | 24% |

A quarter of that is fetching. The workers were idle for 19% of the night, mostly at its start and its end. The gateway used 0.8 of a core, and the NameNode 0.1.

### A long query

Query 05 with more sums, over 320 million transfers on 64 workers, at `e5aaf1f`. The runs in their order; all gave the same answer, which was not held against DuckDB.
All but the first are therefore warm, except for a machine that has just returned. Whether the first was is not recorded.

| | Calm | Calm | Power loss at 25% | Calm* | At 50% | Calm* | At 80% |
|---|--:|--:|--:|--:|--:|--:|--:|
| Seconds | 68.0 | 65.8 | 81.1 | 85.4 | 78.9 | 80.9 | 75.1 |
| Ratio to the mean of the first two | | | **1.21** | 1.28 | **1.18** | 1.21 | **1.12** |

\* The first run after the lost machine had returned.

We aimed for 1.15, and **two of three miss it,** though so do the calm runs between them. The median cell took 43 s in the second run, and 51 to 54 s in all
later ones, for a reason that we did not find. The lost cell was cut into 27 parts, for 1.08 times the estimate; the slowest cells set the end.
Since `f9040f3` idle executors take those cells' last pieces, which has not been run on VMs.

### A thousand machines

**No query has been finished on 1,000 machines.** At `18189b1`, with `patience.seconds = 40`, 1,000 VMs formed a cluster in under two minutes, with 997 executors. They generated
750 million transfers in 270 s, and loaded them in 43 s. Meanwhile the NameNode used 0.3 of a core and 451 MiB, and the gateway 0.4 and 1,043 MiB.

The triangle had its statistics, its plan and its tiles within 23 s. A machine lost power as its shuffle began. Then every worker fetched from every other, and the tunnels between the
VMs broke down: dozens of machines lost their links to many others. After 80 s no slice had ended, and we stopped for lack of budget. See
[the journal](first-run-at-scale.md). The largest checked night is the one on 246.

### Six billion transfers

**This is an extrapolation.** For the six heaviest shapes, the planner's costs were within a factor of two of the cells' times at 246. They give each of 2,000 workers
2.9 times that work. That makes **about 11 minutes for 200 such queries,** cold, if the network carries a fetch from every worker to every other, which we have not shown beyond 246.
It holds for `batch.py` on one-core machines only.
