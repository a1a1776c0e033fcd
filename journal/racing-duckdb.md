# Racing DuckDB, and finding where the CPU time goes

The engine was fast only on the SQL that it had been tuned for, and our benchmarks hid that. They ran DuckDB one query at a time, which leaves cores idle, and
kept its time from an earlier day. The profile named five slow queries, but not what was slow in them. `bench/run race` is the answer, and
[bench/BASELINE.md](../bench/BASELINE.md#the-nights-against-duckdb) has its first figures.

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
