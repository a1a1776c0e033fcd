# Leaving joins to Spark

On stock Spark, a join that prunes partitions took 2.1 times as long with the extension, and a join to one row 3.4 times. A block hides its scans from dynamic partition pruning, and surveys
every row before it joins one. The aim was that no query of TPC-H or TPC-DS takes over 1.15 times Spark's time plus 0.2 s. Nine of the 125 missed it at first, and were [mended later](#mending-the-nine).

All figures are seconds at scale factor 5, from unpartitioned Parquet, in PySpark's local mode on 4 cores of a busy machine. "Spark" is a session of the same JVM with the engine and the fixes off.

## The rule

We guessed that Spark would win every join by foreign keys, and first wrote a rule that left it all blocks without a cycle or a self-join. But where Spark sorts and shuffles two tables, the cube is two to three times as fast.

| Case | Spark | In the cube | With the rule | So |
|---|--:|--:|--:|---|
| TPC-H 5, three large tables | 7.4 | 2.3 | | Ours |
| Pruned partitions | 0.57, then 0.31 | 0.80 | 0.23 | Spark's |
| A join to one row | 1.03, then 0.49 | 1.64 | 0.46 | Spark's |
| A LIMIT over a broadcast join | 0.23, then 0.24 | 0.52 | 0.17 | Spark's |
| TPC-DS 4, 47 and 57, which join groupings by their keys | 11.3, 7.0, 3.1 | 18.4, 8.3, 4.1 | Spark's own plan | Spark's |

The rule asks for a table of 16 MiB, a size that was not tuned, so that small examples and the tests still run in the cube. It never applies to the store's tables, or in a night.

## What the first rule left

14 queries of TPC-H and 25 of TPC-DS still have a block. The 14 took 83 s against 101, and 236 CPU-seconds against 291, by the better of two runs.

All 103 of TPC-DS were run once, before the rule for groupings: 370 s against 516. That flatters us, since ours ran second and found Spark's generated code compiled: equal plans seemed up to twice as fast.
Gains such as those of 17 (14.0 to 2.5), 25 (12.5 to 1.4), 72 (28.1 to 4.9) and 93 (12.5 to 1.6) are beyond that. Twelve of the closer queries with a block, and 22, were then run twice.

| Too slow | Spark | Ours | Spark's CPU | Ours | Cause |
|---|--:|--:|--:|--:|---|
| TPC-H 18 | 15.6 | 19.4 | 51 | 56 | Not examined |
| TPC-H 19 | 2.5 | 3.5 | 6.9 | 9.3 | Probably a filter that leaves few rows, which Spark sees at run time and broadcasts. We go by the files' size |
| TPC-DS 1, 44, 65, 92 | 1.6, 1.4, 3.6, 0.7 | 2.1, 2.7, 4.7, 1.0 | 5.6, 4.4, 13.2, 1.7 | 7.3, 6.7, 13.8, 2.2 | Probably the same for small groupings |
| TPC-DS 22, 67 | 11.1, 19.5 | 15.8, 23.7 | 27, 56 | 32, 68 | No block. The fix of the grand total puts a union between the expansion and the aggregate |
| TPC-DS 14b | 11.0 | 16.2 | 40 | 56 | One run, before the rule for groupings. It has no block now |

## Mending the nine

We had meant to choose between the cube and Spark after counting a block's inputs. That was not built: by then the inputs have been computed apart, which is the cost. The plans showed four causes.
These runs had 2 cores of a very busy machine, and each figure is the better of two.

| Cause | Change | Query | Spark | Ours | Spark's CPU | Ours |
|---|---|---|--:|--:|--:|--:|
| Spark copies an `IN (SELECT ...)` to both tables that have its key, and computes it once. A block computed it for each | Such a block is Spark's | TPC-H 18 | 22.7 | 22.7 | 43 | 43 |
| The strings of all 30 million rows were packed before the filter dropped most. Our guess about a broadcast was wrong | Spark's filter runs first if it reads text and cannot fail | TPC-H 19 | 8.0 | 6.4 | 6.2 | 4.9 |
| A round has little to save where groups are looked up for few rows | Such a block is Spark's | TPC-DS 1, 44, 65, 92 | 2.9, 1.9, 6.3, 1.5 | 2.7, 1.9, 6.1, 1.4 | 4.5, 3.6, 12.3, 2.9 | 4.3, 3.7, 11.9, 1.3 |
| The grand total's union ended Spark's generated loop | The aggregate's first step goes below the union | TPC-DS 22, 67, 14b | 11.0, 25.9, 18.5 | 10.5, 23.4, 17.3 | 20, 46, 34 | 19, 43, 32 |

Query 44 needed only that the rule for groupings ignore the keys of small tables. A large table that nothing has thinned stays ours, also where it only looks groups up, since key filters spare it the shuffle.
The new rules also give Spark TPC-H 2 and 17 and TPC-DS 32, 78 and 81. Whatever those gained in the cube is lost.

Fifteen other queries were timed to see that nothing had got worse. The other hundred were not run again.

| Queries | Spark | Ours |
|---|--:|--:|
| TPC-H 3, 10, 12, 16, 20, 21 | 15.1, 19.9, 9.1, 4.1, 3.1, 24.5 | 6.6, 8.3, 4.6, 2.4, 3.2, 24.4 |
| TPC-DS 24a, 37, 41, 49, 54 | 16.4, 4.3, 0.46, 5.9, 6.0 | 5.8, 3.1, 0.66, 4.5, 3.3 |
| TPC-DS 59, 78, 82, 85 | 3.3, 23.6, 5.6, 3.6 | 2.5, 19.9, 3.2, 2.0 |
