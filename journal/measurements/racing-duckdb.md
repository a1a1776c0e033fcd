# Racing DuckDB, and finding where the CPU time goes

The engine was fast only on the SQL that it had been tuned for, and our benchmarks hid that. They ran DuckDB one query at a time, which leaves cores idle, and
kept its time from an earlier day. The profile named five slow queries, but not what was slow in them. `bench/run race` is the answer, and
[bench/BASELINE.md](../../bench/BASELINE.md#the-nights-against-duckdb) has its first figures.

## DuckDB's join order

These are CPU seconds on one core at scale 1, from one run in which a query was stopped at 3 s.

| Join order | 30 varied queries | 20 layered queries |
|---|--:|--:|
| As written | 26.1 | 10.0 |
| DuckDB's own | 23.1 | 7.0 |
| **The better of these for each query** | **16.8** | **6.9** |
| The best of five, also without `common_subplan`, or with the build side left to DuckDB | 16.2 | 6.7 |

One order for the whole night would flatter us, and more than two gain little. But the order is a setting of the whole database. We guessed that `PREPARE`
under a lock would fix a query's plan. It does not for `COPY`: a join that took 0.6 s as written and 3 ms reordered followed the setting at `EXECUTE`.
So the queries of one order run first, four at a time, and then the others. That costs DuckDB one more tail with fewer than four in flight.

An earlier, separate estimate gave DuckDB about 310 s for 1,000 varied queries, and the race gives 556 to 682 s. The race's sample has about the night's
own mix of forms, and the settings above do not explain a factor of two. We have not found the cause.

## Charging CPU time to operators

| Option | Verdict |
|---|---|
| Spark's SQL metrics, or the reports | Not built. They miss the reduction's shared threads, planning, the JIT compiler and the collector |
| Counting Java Flight Recorder's samples | Not built. It samples only a few threads at a time, and so overrates what runs on one |
| The kernel's CPU time, read every 20 ms and divided among that interval's samples | Chosen. It needs nothing from the engine, so it can profile any checkout |

Each query runs twice with `--no-share`, and the second run counts, so that none pays for the layout. That does not make the JVM fully warm: in profiles of two
queries at scale 1, the JIT compiler still took 45 to 61%. It is shown as an operator of its own.

Two things failed on the way, both with Debian's Java 17.0.15. The JVM crashed in `KlassFactory::check_shared_class_file_load_hook` when it recorded while using
the class archive, so the profile runs with `-Xshare:off`. And it prints the recorder's options on standard output, so the profile reads night.json from its file.

## The nights at 16fd6b28

These are cold nights of `16fd6b28` on the embedded store at scale 24, with default settings and new seeds, in turn with DuckDB 2.0.1. The virtual machine has 32 AMD EPYC cores and 128 GiB, and ran nothing else.
Its host was busy, and delayed its cores by up to a tenth of their CPU time, most in the marketplace night. All checked answers match DuckDB's.

| Night | Queries | Ours, s | DuckDB, s | Time over DuckDB's, by medians | CPU time over DuckDB's | First result, s |
|---|--:|--:|--:|--:|--:|--:|
| Varied | 1,000 | 49.5, 40.7, 43.6 | 795, 774, 590\* | **0.056** | 0.038 | 19.5, 18.2, 19.0 |
| The same at `db1bdbe5` | 1,000 | 55.2, 48.4, 49.0 | | 0.063 | 0.046 | 25.1, 22.6, 20.4 |
| Layered | 100 | 69.2, 57.3, 64.8 | 49.2, 44.3, 44.2 | **1.46** | 1.15 | 37.6, 27.7, 33.1 |
| Marketplace | 50 | 79.4, 63.4, 55.6 | 35.6, 87.2, 31.1 | **1.78** | 1.62 | 39.9, 29.0, 25.5 |
| Securities, which nobody has tuned for | 200 | 42.0, 46.3, 42.3 | 8.1, 9.1, 7.1 | **5.2** | 4.3 | 22.9, 26.1, 21.6 |

\* 25 times what DuckDB took for 40 of the queries, drawn at random. Only those 40 answers were checked.

[The figures of `a2f34683`](#the-nights-at-a2f34683) come from the same commands and seeds, except that the varied night here also had `--checkouts ../db1bdbe5 .`.
The two builds did not take turns, and the host's load differed, so compare their ratios to DuckDB and not their seconds.

| Night | Time over DuckDB's, `16fd6b28` | `a2f34683` | CPU time over DuckDB's, `16fd6b28` | `a2f34683` |
|---|--:|--:|--:|--:|
| Varied | 0.056 | 0.058 | 0.038 | 0.040 |
| Layered | 1.46 | 0.98 | 1.15 | 0.77 |
| Marketplace | 1.78 | 1.81 | 1.62 | 1.49 |
| Securities, 200 queries | 5.2 | 5.4 | 4.3 | 4.1 |

Only the layered night clearly gained, and the engine was tuned on it. The securities night shows no gain, though the host was busy both times, and the runs of `a2f34683` give ratios from 4.3 to 6.1.
For `a2f34683`, DuckDB's join orders for the 200 securities queries, and perhaps for some layered ones, were chosen while the build ran on the same machine. Nothing ran beside a timed night.

## The nights at a2f34683

These are cold nights of `a2f34683` on the embedded store at scale 24, with default settings, in turn with DuckDB 2.0.1. The virtual machine has 32 AMD EPYC cores and 128 GiB, and ran nothing else.
Every run is shown. No query failed, and all checked answers match DuckDB's. The host's delay is the time that the cores waited for the host during that race, over their CPU time.

| Night | Queries | Ours, s | DuckDB, s | Time over DuckDB's, by medians | CPU time over DuckDB's | First result, s | Host's delay |
|---|--:|--:|--:|--:|--:|--:|--:|
| Varied | 1,000 | 39.2, 39.3, 41.6 | 673, 669, 702\* | **0.058** | 0.040 | 14.1, 14.4, 15.7 | 0.03% |
| Layered | 100 | 35.9, 36.2, 35.8 | 44.7, 36.8, 35.7 | **0.98** | 0.77 | 22.4, 23.1, 22.4 | 0.4% |
| Marketplace | 50 | 49.6, 47.2, 47.1 | 28.4, 25.8, 26.1 | **1.81** | 1.49 | 21.2, 22.1, 20.3 | 0.1% |
| Securities, which nobody has tuned for | 200 | 41.9, 36.2, 46.6 | 7.7, 7.7, 8.3 | **5.4** | 4.1 | 22.4, 17.9, 24.0 | 7.7% |
| Securities, with a new seed | 1,000 | 96.5 | 44.4\* | **2.17** | 2.04 | 19.0 | 0.1% |

\* Scaled up from DuckDB's time for a random sample: 40 of the varied queries, and 200 of the securities queries. Only those answers were checked.

```
race="bench/run race --scale 24 --profile 0"
$race --nights varied --queries 1000 --sample 40 --query-seed 4604 --limit 150
$race --nights layered --queries 100 --query-seed 4601 --limit 200
$race --nights marketplace --queries 50 --query-seed 4602 --limit 150
$race --nights securities --queries 200 --query-seed 4603 --limit 150
$race --nights securities --queries 1000 --query-seed 4705 --limit 200 --runs 1
```

## The nights at 47afb433

[The earlier figures' page](earlier-figures.md#embedded-nights-and-the-triangle) has the commands, the machine and each run's seconds. These are the same runs' other figures, in order.

| | Varied | Layered | Marketplace | Securities |
|---|--:|--:|--:|--:|
| CPU seconds, `47afb433` | 701, 650, 680 | 665, 678, 661 | 1,206, 1,170, 1,102 | 596, 601, 610 |
| CPU seconds, `db1bdbe5` | 1,229, 1,161, 1,122 | 7,106 | 2,440, 2,849, 2,550 | 1,608 |
| CPU seconds, DuckDB | 9,905, 9,365, 8,558\* | 954, 894, 858 | 789, 899, 751 | 206, 199, 205 |
| Time over DuckDB's in each turn, `47afb433` | 0.107, 0.105, 0.120 | 0.69, 0.80, 1.00 | 1.82, 1.54, 1.61 | 3.6, 3.7, 3.8 |
| The same, `db1bdbe5` | 0.165, 0.165, 0.174 | 5.7 | 3.3, 3.3, 3.4 | 8.1 |
| Seconds until the first result of `db1bdbe5` | 21.0, 21.3, 21.2 | 57.2 | 20.7, 23.3, 22.4 | 16.5 |
| Host's delay | 0.02% | 0.06% | 0.7% | 0.02% |

\* Scaled up from 40 queries.

- **The varied ratio got worse,** from 0.058 at `a2f34683` to 0.109, although our seconds fell. DuckDB's scaled time is 306 s with this seed and was 673 s with the last.
  `db1bdbe5` took about 50 s with both, so a sample of 40 probably fixes DuckDB's time only to a factor of two. That may also explain the 310 s under [DuckDB's join order](#duckdbs-join-order).
- **The layered ratio is uncertain.** Our runs agree to 0.2 s, but DuckDB's fell from 45.4 s to 31.3 s, which is a tie.
- **The marketplace shows no gain** since `a2f34683`: 48.9 s against 47.2 s, and 1.48 times DuckDB's CPU time against 1.49.
- **The securities ratio fell** from 5.4 to 3.7. The seed is another, and the host was busy for the earlier figure, so not all of that need be the engine's gain.

Time ran out. So `db1bdbe5` ran the layered and securities nights only once, and we did not run those nights with 1,000 queries, the cards night, or a night with a heap of 10 GB.
DuckDB's join orders for the layered queries, and perhaps for some others, were chosen while the builds ran on the same machine. Nothing ran beside a timed night.

## The first baseline's night at d99cd332

[The earlier figures' page](earlier-figures.md#against-the-first-baseline) has the figures. The host's delay was 1.1%, 0.07% and 0.5% in the runs of `cf07cd8`, and 0.3%, 0.9% and 0.07% in those of `d99cd332`.
DuckDB took 125.3 s for the 200 queries on the same 8 cores, one after another, in one run. Allow half an hour for the six runs: a run of `cf07cd8` takes about 400 s with its set-up and check.
