# The first races on a cluster

[Performance](../../docs/performance.md#on-a-local-cluster) has the method and the latest figures. The first sections here are of `739290dd`. Three runs of each night were planned for half an hour, and only one of each fitted.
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
it now keeps them. The whole run took 862 s, with the peers' 165 s, their loading, our load and the cluster's start. ClickHouse ran all 50 queries of the sample. Scaled up, DuckDB took 182 s and 5,202 CPU seconds, and ClickHouse 1,136 and 29,899.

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

## With wide jobs, facts and probes

These are small races on 32 quiet cores. **Each figure is one run,** and each commit had another virtual machine of the same kind. [The profile](../decisions/a-clusters-fixed-costs.md) is of the first.

| Night | Commit | Wall, s | CPU, s | Executors | Gateways | First result, s | Spark's tasks | DuckDB: wall and CPU, s | Answers checked |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Securities | `72245db3`\* | 127.0 | 2,967 | 2,241 | 422 | 46.9 | 6,068 | | 0 |
| | `0eda29c5`\* | 119.1 | 2,848 | 2,111 | 423 | 48.5 | 5,608 | | 0 |
| | `e3aa13aa` | **79.1** | 1,649 | 1,202 | 336 | 43.6 | 3,113 | 24.4, 607 | 200 |
| Layered | `72245db3`\* | [An executor died](../bugs/heap-with-no-gap.md) | | | | | | | |
| | `0eda29c5` | 328.6 | 8,290 | 6,761 | 961 | 50.4 | 13,176 | | 25 |
| | `e3aa13aa` | **151.8** | 3,969 | 3,043 | 724 | 48.4 | 4,911 | | 25 |
| Unseen | `72245db3` | 126.5 | 3,136 | 2,383 | 418 | 48.7 | 10,239 | 17.8, 484 | 100 |
| | `e3aa13aa` | **79.0** | 1,926 | 1,526 | 293 | 39.5 | 2,609 | 17.5, 476 | 100 |

\* With a profiler attached. These times also leave out the command's own CPU time.

All checked answers match DuckDB's. The unseen night is still unread: only these totals were printed. `0eda29c5` has facts, the tree and shuffles in lanes, and `e3aa13aa` adds probes on clusters, so those are probably most of the gain.
DuckDB's 24.4 s is above its earlier 17.3 and 19.9, so the ratio of 3.2 may flatter us.

One change was timed by itself, on securities and with no answer checked. Further keys (`71c469d1` to `2efd3de1`) took the night's CPU time from 2,826 to 2,542 s, and the layout's threads from 643 to 486.
From the first result to the last took 66.4 and 59.6 s.

## Probes, lanes, facts and the parallel collector together

The small securities race, cold, three turns on a quiet machine. All 100 sampled answers were right in each run. The first run of the older build was disturbed by its host.

| | `72245db3` | `e7dc444a` |
|---|--:|--:|
| Seconds | 162.3, 115.4, 133.6 | 79.7, 75.4, 77.8 |
| CPU seconds | 3,252, 2,759, 2,940 | 1,639, 1,601, 1,731 |
| The first result, s | 65, 48, 60 | 43, 40, 39 |

## An earlier first result

These are small races with default settings, in turn with `e7dc444a` on one virtual machine of 32 cores. Each run loaded a store of its own, timed DuckDB on a sample of 100 queries, and started a new cluster. All 100 sampled answers were right in every run.

The clock runs from the start of `hypercube night` to its end, and includes the layout. The load and the cluster's start are outside it. Neither side was given idle time,
but the newer build begins to warm itself up and to touch its heaps as its processes start, so a few seconds of that precede the clock.

### The securities night

`bench/run race --small --runs 1 --nights securities --peers duckdb --sample 100`

| Turn | Commit | Wall, s | CPU, s | Executors | Gateways | First result, s | Layout, s | Spark's tasks | DuckDB: wall and CPU, s | Waited for the host, CPU s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `e7dc444a` | 93.1 | 1,906 | 1,425 | 356 | 48.8 | 32.8 | 3,119 | 17.1, 445 | 229 |
| 1 | `7272ad1a` | 66.8 | 1,612 | 1,092 | 403 | 29.1 | 14.7 | 2,782 | 29.7, 542 | 258 |
| 2 | `e7dc444a` | 86.3 | 1,818 | 1,337 | 360 | 39.6 | 25.4 | 3,122 | 23.5, 498 | 207 |
| 2 | `7272ad1a` | 58.5 | 1,503 | 1,022 | 379 | 26.0 | 13.0 | 2,776 | 19.1, 481 | 33 |
| 3 | `e7dc444a` | 82.0 | 1,818 | 1,329 | 362 | 39.9 | 25.2 | 3,139 | 27.5, 522 | 119 |
| 3 | `7272ad1a` | 50.7 | 1,344 | 940 | 321 | 20.6 | 10.9 | 2,798 | 15.8, 412 | 2 |

By medians the night went from 86.3 to 58.5 s, and from 4.1 to 2.7 times DuckDB's 21.3 s. The first result came 14 s sooner. The gateways' CPU time did not fall.
The last column is how long the machine's cores waited for their host during the whole command. It was worse for the older build, so the ratio of 0.68 flatters the newer one: against the 77.8 s above it is 0.75.

### The unseen night

The command was the same with `--nights unseen`, on another virtual machine.

| Turn | Commit | Wall, s | CPU, s | Executors | Gateways | First result, s | Layout, s | Spark's tasks | DuckDB: wall and CPU, s | Waited for the host, CPU s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `e7dc444a` | 89.8 | 2,106 | 1,688 | 303 | 47.7 | 32.6 | 2,599 | 22.8, 549 | 82 |
| 1 | `b55d27fd` | 72.7 | 1,998 | 1,531 | 345 | 29.7 | 20.7 | 2,353 | 17.8, 481 | 11 |
| 2 | `e7dc444a` | 84.6 | 2,052 | 1,610 | 325 | 43.0 | 29.3 | 2,605 | 20.5, 537 | 19 |
| 2 | `b55d27fd` | 70.2 | 1,936 | 1,491 | 333 | 28.1 | 20.1 | 2,353 | 18.7, 505 | 4 |
| 3 | `e7dc444a` | 89.0 | 2,105 | 1,655 | 325 | 47.0 | 31.7 | 2,613 | 18.8, 506 | 37 |
| 3 | `b55d27fd` | 77.8 | 2,111 | 1,609 | 374 | 33.7 | 22.6 | 2,365 | 19.6, 523 | 60 |

By medians the night went from 89.0 to 72.7 s, and from 4.6 to 3.8 times DuckDB's 19.2 s. **All of the gain is before the first result:** from there to the end took 42 s before, and takes 42 to 44 s now.
The CPU times' ranges overlap. The night is still unread, and only these totals were printed.

### The standard varied night

This is 1,000 queries over 96 million transfers, on a third virtual machine: `bench/run race --runs 1 --nights varied --peers --sample 12`. The 12 sampled answers were right in every run, and DuckDB was not timed.

| Turn | Commit | Wall, s | CPU, s | Executors | Gateways | First result, s | Layout, s | Spark's tasks | Waited for the host, CPU s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `e7dc444a` | 140.5 | 3,209 | 2,634 | 421 | 43.4 | 25.3 | 1,460 | 231 |
| 1 | `04033450` | 95.5 | 2,634 | 2,098 | 415 | 22.4 | 12.3 | 1,511 | 2 |
| 2 | `e7dc444a` | 112.7 | 2,791 | 2,283 | 377 | 37.2 | 22.4 | 1,460 | 2 |
| 2 | `04033450` | 100.4 | 2,838 | 2,254 | 449 | 23.1 | 11.4 | 1,495 | 3 |
| 3 | `e7dc444a` | 114.3 | 2,769 | 2,254 | 382 | 38.7 | 22.9 | 1,449 | 1 |
| 3 | `04033450` | 100.4 | 2,833 | 2,263 | 441 | 22.8 | 11.5 | 1,504 | 5 |

By medians the night went from 114.3 to 100.4 s, and the first result from 38.7 to 22.8 s. From there to the end took 76 s in the older build's two calm runs, and takes 73 to 78 s now.
The CPU time did not fall, and the gateways' rose from 382 to 441 s. The host disturbed the older build's first run.

## The standard race against DuckDB

This is 1,000 queries over 96 million rows, at `04033450`, with the two nights in turn on one virtual machine: `bench/run race --runs 1 --nights NIGHT --peers duckdb --sample 100 --limit 600`. A third turn did not fit.

| Night | Wall, s | CPU, s | Executors | Gateways | First result, s | Layout, s | Spark's tasks | DuckDB: wall and CPU, s | Waited for the host, CPU s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Securities | 195.5 | 5,538 | 4,588 | 730 | 53.3 | 36.3 | 7,025 | 171.2, 5,246 | 39 |
| Unseen | The whole command was stopped at 780 s | | | | | | | | 57 |
| Securities | 172.2 | 4,993 | 4,131 | 667 | 42.3 | 27.4 | 7,054 | 158.7, 4,850 | 2 |
| Unseen | Stopped at 600 | | | | | | | 164.4, 4,852 | 11 |

The 100 sampled securities answers were right in both runs. Ten times the small race's rows and queries cost DuckDB 11 times the CPU time and us 3.8 times, so the ratio falls to 1.1. The goal is 0.5.

**The unseen night did not end,** and none of its answers was checked. Each command used about 19,000 CPU seconds. One more run, of `2978457f` and stopped at 330 s, was watched by its totals alone, so the night is still unread:

| About every 40 s | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Folders of results | 2 | 5 | 13 | 32 | 38 | 62 | 79 | 104 |
| The JVMs' CPU time, s | 1,678 | 2,854 | 4,036 | 5,211 | 6,347 | 7,504 | 8,678 | |
| Of which the collectors' threads | 0 | 61 | 237 | 345 | 420 | 478 | 560 | |

We had guessed at full heaps, or at one last query. But the collectors took 6%, at least 47 GB of memory stayed free, and nine tenths of the results were still missing while 29 cores were busy. The cause is unknown.
The small night's CPU time after its first result, taken ten times, would fill about 430 s. So growth a little worse than linear would explain the limit, though hardly so few results.

## Less work for the gateway and the compilers

These are small races of `04033450` and `50d5cda0`, in this order on one virtual machine: `bench/run race --small --runs 1 --nights NIGHT --peers duckdb --sample 100`. All 100 sampled answers were right in every run.

| Night | Commit | Wall, s | CPU, s | Executors | Gateways | First result, s | Layout, s | Spark's tasks | DuckDB: wall and CPU, s | Waited for the host, CPU s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Securities | `04033450` | 56.2 | 1,432 | 996 | 345 | 23.5 | 13.4 | 2,156 | 28.6, 488 | 204 |
| Securities | `50d5cda0` | 50.3 | 1,271 | 936 | 251 | 23.3 | 12.5 | 2,124 | 19.0, 432 | 18 |
| Unseen | `04033450` | 72.3 | 1,995 | 1,561 | 324 | 27.6 | 19.6 | 2,361 | 18.2, 488 | 4 |
| Unseen | `50d5cda0` | 64.6 | 1,743 | 1,389 | 250 | 28.4 | 18.6 | 2,344 | 18.5, 495 | 8 |
| Securities | `04033450` | 52.8 | 1,372 | 942 | 345 | 22.8 | 11.7 | 2,169 | 17.4, 439 | 10 |
| Securities | `50d5cda0` | 45.7 | 1,178 | 877 | 231 | 20.5 | 11.4 | 2,123 | 18.6, 404 | 1 |
| Securities | `04033450` | 50.0 | 1,319 | 924 | 319 | 22.7 | 12.6 | 2,171 | 19.9, 430 | 1 |
| Securities | `50d5cda0` | 46.2 | 1,190 | 892 | 228 | 20.6 | 10.9 | 2,134 | 17.7, 412 | 2 |
| Unseen | `04033450` | 66.7 | 1,841 | 1,408 | 324 | 27.3 | 20.7 | 2,377 | 17.9, 487 | 2 |
| Unseen | `50d5cda0` | 62.5 | 1,706 | 1,355 | 250 | 27.6 | 18.4 | 2,359 | 17.9, 486 | 1 |

By medians the securities night went from 52.8 to 46.2 s, and the unseen one from 69.5 to 63.6. The newer build won all five pairs, though the securities' ranges touch, and it always ran second while the machine grew calmer.
The clear gain is the gateways' CPU time, which fell by a third and by a quarter. The executors' fell by 5 and 8%, which is about the spread between runs.
No change was timed by itself here. `50d5cda0` still has the digest by words, which `b9e80ab2` took out.

## Graph searches, embedded

One command for each column, at `2978457f`: `bench/run graph --transfers 12e6 --only r`. Each cell has our seconds and DuckDB's, and then the CPU seconds. A cluster was not timed.

| | 32 cores | 8 cores |
|---|--:|--:|
| `reach`, 1 start, 6 hops | 1.48, 0.90; 6.96, 7.44 | 1.40, 0.95; 5.62, 4.89 |
| `reach`, a watchlist, 2 hops | 0.52, 0.21; 2.66, 1.80 | 0.56, 0.27; 1.71, 1.39 |
| `shortest_paths`, 4 hops | 0.29, 0.31; 2.11, 2.21 | 0.39, 0.30; 1.68, 1.34 |
| `shortest_paths`, 5 hops | 0.64, 0.60; 2.66, 5.11 | 0.79, 0.90; 2.39, 4.64 |

## Why the standard unseen night does not end

With a quarter of the executors' heap, which gives the standard race's rows for each GB, the small unseen night of `ff5387f2` still ended, on a busy machine, with 1,254 s of the executors' CPU time.
So we suspect a threshold in rows, and not memory. A try with `magnify=16` at scale 6 was stopped too early to tell.
