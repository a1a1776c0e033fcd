# Layout at load: the encoding pays, and sorting does not

## The problem

Every lone query starts by decoding its tables, and the day's load is charged to the night. Which reader, which encoding,
and which order of rows? All figures are from a 32-core machine busy with other work, so they are processor seconds.

## Reader and encoding

20 million transfers on 6 cores; each scan is the median of 7, taken in turns, with its answer checked. Commit `aff400f` has
every variant, and the benchmark that ran them.

| Pages | Codec | Reader | MB | `src, dst` | With `amount, ts` |
|---|---|---|--:|--:|--:|
| Plain | Snappy | Iceberg's vectorised | 614 | 1.92 | 3.45 |
| Plain | Snappy | Spark's | 614 | 1.18 | 2.57 |
| Plain | LZ4 | Spark's | 648 | 1.03 | 1.85 |
| Plain | none | Spark's | 766 | 0.52 | 1.31 |
| Delta-packed | none | Iceberg's vectorised | 446 | 1.32 | 2.59 |
| Delta-packed | none | Spark's | 446 | 0.83 | 1.53 |
| **Delta-packed** | **Snappy** | **Spark's** | **414** | **0.90** | **1.83** |
| Delta-packed | LZ4 | Spark's | 413 | 0.90 | 1.91 |
| Delta-packed | Zstandard | Spark's | 394 | 0.88 | 2.40 |

Iceberg's reader took 1.3 to 1.7 times as long as Spark's on the same files. So Iceberg says which files, and Spark decodes them,
which also returns the types that Iceberg lacks.

The guess was that the codec would matter and that delta packing, on random keys, would only cost. It was the reverse: delta packing
drops the keys' unused high bits, which is what Snappy had been slowly doing, and then the codec hardly matters. Plain uncompressed
pages decode fastest, but are 1.85 times the size, and each byte is written to three machines. Snappy stays for the users whose
tables hold text.

Dictionaries for keys and times were built only to be dropped: turning dictionaries off cut the load from 22.5 s to 15.3 s. They are
now off for 64-bit columns only. `mvn test -pl store -Dtest=ScanBenchmark` times what is left to vary; there the store's scan
took 1.26 s, plain Parquet 1.84 s and Iceberg's reader on the store's files 2.76 s.

## Splits

Row groups of 16 thousand and of a million rows scanned alike (0.84 s and 0.91 s), though small ones loaded more slowly. So
their size follows the input's, from 16 to 262 thousand rows, which gives a table of 6 million transfers a few hundred.
A scan deals them out by bytes to a whole number of waves of the cores. With files shaped like those of 6 million to 6 billion
transfers, on 32 to 2,000 cores, the largest task is within 10% of the mean (`SplitPlannerTest`).

Tasks prefer the machines that hold their file. On six one-core workers that left one idle while the sixth task waited for a
local core. Whether that beats a remote read depends on the network; it was not measured, and `spark.locality.wait` decides.

## Order of rows

A load keeps its input's order, so the test needed only sorted input. A night of 100 queries on 6 million transfers, the three
layouts side by side on 2 cores each, twice:

| Order | Night | Scan of the newest day, of 20 million |
|---|--:|--:|
| As generated | 240, 238 | 1.46 |
| By `ts` | 230, 240 | 0.45 |
| By `src` | 226, 236 | 1.28 |

Sorting and writing 20 million rows took 49 to 60 s, where loading them takes 14 s. The night gained 0 to 6%, about as much as
two runs differ. It decodes each table once and shares it, so in a profile of 40 queries the Parquet reader had 42 of 4,774
samples, and the catalog 6. **Loads do not sort.** A general store would also have to guess the column, and hash ranges
differ from query to query.

What is kept costs nothing: each file's bounds, in Iceberg's manifest. Daily appends are in order of time anyway, and then a
lone query of the newest day skips the other files. Before that, time order gained nothing at all (1.69 s against 1.60 s), which
was a surprise: Spark does not push a filter on `TIMESTAMP_NTZ` into Parquet.

Not tried: whether clustering by key lets a cell on a large cluster fetch from fewer mappers. One machine cannot show it.
