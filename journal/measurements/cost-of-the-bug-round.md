# What the bug round cost a load and two nights

At this size, no difference shows: each median after the fixes lies within the range before them.

We timed `5dacbc98`, the last commit before the fixes, and `0b29d0e5` in turn, three times each. Each command ran cold on the embedded store, on a machine of 32 cores that ran nothing else.
The seconds are those of the whole command. All 100 answers of each of the twelve nights match DuckDB's.

| Seconds, each run | `5dacbc98` | `0b29d0e5` |
|---|--:|--:|
| Load of 12 million transfers, with accounts and devices | 7.5, 7.1, 6.8 | 7.6, 7.4, 6.8 |
| Varied night of 100 queries | 19.3, 13.9, 13.7 | 14.7, 14.5, 13.8 |
| Load of the layered tables, at scale 12 | 12.7, 11.9, 11.9 | 12.7, 12.6, 11.8 |
| Layered night of 100 queries | 30.8, 27.4, 26.5 | 27.4, 27.5, 27.0 |

```
bench/run answers --workload layered --scale 12 --queries 100 --query-seed 43      # or: --transfers 12e6 --queries 100
./hypercube load ...                                                               # see bench/README.md
./hypercube night target/bench/layered-100-43 --out OUT
bench/run check-night target/bench/layered-100-43 OUT --workload layered --scale 12
```

The loads read Parquet. CSV files, changes to tables and clusters were not timed here, so these figures leave out what HDFS's syncs and TLS cost.
