# Timing the build with narrow indexes

On one machine, `ea479521` is about as fast as `db1bdbe5`. **Its varied night was slower in all three pairs, by 1.5 to 3.7%.** Its warm triangle was faster in all three,
by 4 to 10%, but its median lies within the older build's range, so we claim no gain.

All runs used the embedded store and default settings, on virtual machines of 32 AMD EPYC cores and 128 GiB that ran nothing else. DuckDB was 2.0.1.
[The earlier figures' page](earlier-figures.md#embedded-nights-and-the-triangle) has the commands. These runs say nothing of the relays between executors, of a cell that is too large for memory,
or of the vector pipelines, which are off by default. The layered, marketplace and securities nights were not timed at `ea479521`.

## The varied night

1,000 queries over 24 million transfers, cold. The same 40 answers were checked in every run, and all match. DuckDB's figures are 25 times what it took for those 40.
We timed `e5f37677` first. It lacks the [narrow indexes](../decisions/narrow-indexes.md) and the relaying of survivors and tiles.

| Machine | Build | Seconds | CPU seconds | First result, seconds |
|---|---|--:|--:|--:|
| First | `db1bdbe5` | 55.1, 54.0, 52.2 | 1,265, 1,278, 1,221 | 23.4, 22.8, 22.1 |
| | `e5f37677` | 52.5, 52.0, 51.5 | 1,223, 1,216, 1,198 | 22.1, 22.5, 22.0 |
| | DuckDB | 649, 660, 638 | 20,313, 20,101, 19,458 | |
| Second | `db1bdbe5` | 52.6, 54.6, 53.3 | 1,224, 1,266, 1,246 | 22.3, 23.9, 21.9 |
| | `ea479521` | 53.4, 56.6, 55.2 | 1,253, 1,342, 1,272 | 22.3, 23.7, 23.5 |
| | DuckDB | 698, 686, 637 | 20,833, 20,326, 19,587 | |

`db1bdbe5` ran first in each pair, except in the second machine's second.

By medians, `e5f37677` takes 0.96 of `db1bdbe5`'s time and 0.96 of its CPU time, and `ea479521` takes 1.04 and 1.02. So the commits between them may cost about 7%.
The narrow indexes are the first suspect, since they cost the reference queries 5%. We did not time the two builds side by side, or any commit between them.

## The plain triangle

Query 01 over 60 million transfers, in one cell. Each line is one JVM, and they are in the order in which they ran. Each wrote the count 6,252,551, which is DuckDB's.

| Build | Cold, seconds | Five warm runs | Their median | CPU seconds of the whole command |
|---|--:|--:|--:|--:|
| `db1bdbe5` | 9.42 | 2.51, 2.34, 2.21, 2.19, 2.00 | 2.21 | 404 |
| `ea479521` | 10.42 | 2.62, 2.03, 1.98, 1.92, 1.80 | 1.98 | 422 |
| `ea479521` | 9.15 | 2.46, 1.93, 1.94, 1.69, 1.68 | 1.93 | 392 |
| `db1bdbe5` | 10.27 | 2.62, 2.26, 2.01, 1.78, 1.86 | 2.01 | 409 |
| `db1bdbe5` | 9.90 | 2.67, 2.22, 1.90, 1.84, 1.83 | 1.90 | 399 |
| `ea479521` | 9.45 | 2.28, 1.96, 1.82, 1.66, 1.63 | 1.82 | 391 |

After each pair DuckDB ran it once over the Parquet files, in 12.67, 12.19 and 11.63 s. The written join order was its better one.

## The securities night

On the first machine, `db1bdbe5` took **24 times DuckDB's time** for 40 queries ([the baseline](../../bench/BASELINE.md#the-nights-against-duckdb)). None failed, and all answers match.
DuckDB needs only 1.7 s, and our first result comes after 16 s of our 41. The night is a check on tuning, so we did not look at which queries are slow.
