# From the shards to the result in batches

**The problem.** The vector operators existed, and were off. A pipeline could begin only at survivors that had been copied into chunks, and it ended at every exchange, so most of a night's
rows never met one. The marketplace night took 3.44 times DuckDB's CPU time: Spark's aggregates had 19% of ours, its shuffles 8%, its sorts 7% and its generated loops 6%.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How do batches cross operators that only hand an RDD on, such as an adaptive plan? | `BatchRows` is an RDD of rows that its reader can unwrap | Spark's columnar protocol would copy words into `ColumnVector`s, compute every lazy column, and have Spark insert transitions of its own |
| The exchange | A subclass of Spark's shuffle, whose records are blocks of columns. It keeps Spark's hash, so it can meet one of Spark's shuffles in a join | Our peer exchange has no spilling, no recovery by map output and no statistics for adaptive plans. A cheaper hash would need both sides of a join to be ours, which is decided stage by stage |
| A join with one side in the shards | `ShardPartitioning` can be created by an exchange, and is equal by value. A shuffle that needs checksums sends rows to the same partitions through Spark's own writer | |
| How many partitions? | A rule rewrites a night's exchanges to two for each shard | Setting Spark's option in the night's session was written first, and withdrawn unrun: the settings are part of the keys of checked plans and of equal queries |
| A window over a shard | `KeySort` sorts within each key, and promises Spark no order. Whoever relied on the order gets a sort again | Keeping the `Sort` and sorting less would have made its promise false for a merge join or a top-k above it |
| A partial aggregate that gains nothing | It aggregates 65,536 rows, and makes a group of each later row if over 95% were distinct | Deciding by free memory would make floating sums depend on it. A limit of 90% would give up on 400,000 even keys, of which a task may have each three times |
| A limit on a rank before an exchange | The same rule, since removing duplicates by `row_number() = 1` sorted every row twice and thinned nothing. Not timed | |
| `max` of a string | Planned as a hash aggregate before Spark places its sorts | Before, the groups were hashed and then sorted, in both phases, to keep a promise that nobody used |
| `ORDER BY` | One task sorts up to 64 MiB, once a shuffle has shown the size. Rows that are grouped in the shards get a shuffle for that | Spark samples by computing the rows twice, which doubles a query that has no exchange. The price is that a large result is shuffled twice |
| A filter under `LIMIT` | A batch that fails is tested again row by row, as rows are asked for | |
| Percentiles | Counts of (group, value) in one hash table, and Spark's own format for buffers | A rewrite as a window would spill, but could not aggregate before its exchange |

**Keys with few values** (`KeyMemo`) are numbered through an array, by their entries in a shard's dictionaries, their rows in a small table, or their distance from the least value. Runs of equal
words are hashed once (`KeyRuns`). A shard's strings are no longer copied for a batch, which is what makes equal strings equal words.

## What each step gained

`bench/run race --runs 0 --scale 4` on 4 cores: CPU time over DuckDB's, one query at a time, the second run of each. Every answer matched. Each figure is one run on a computer that had two to six times
too much to do, while DuckDB's times were taken once, at a calmer moment. So small differences mean nothing, and the ratios are too high.

The second night has 36 queries over trips, riders, drivers and pings. It was written after the first two steps, as plain reporting SQL with no rings, and then studied.

| After | Marketplace | Trips |
|---|--:|--:|
| The operators off | 3.44 | |
| Scans of shards and of Parquet, and the exchange of words | 2.31 | |
| Sorting within keys, and partial aggregates that give up | 2.25 | 5.75 |
| `KeyMemo`, percentiles, fewer partitions, `ORDER BY` in one task; also stages and bounds without counting scans | | 4.52 |
| More string kernels; also joins as probes, and every query reading the layout | 2.06 | 3.20 |

The later steps landed together with other people's, so their own gains are known only by query: a median for each of 40,000 drivers went from 5.1 s to 0.6 and 1.3 in two runs, a percentile for each of 300 zones from 3.8 to
1.1, and a group by a parsed substring from 2.3 to 1.1.

## Wrong guesses, and what is left

- We expected the operators to be most of what remained. After the first step, Parquet scans that counted rows for the estimate, and the reduction, each took more than all vector operators.
- A window's sort within keys gained nothing that one run can show on the marketplace night, whose windows mostly follow an aggregate.
- A quarter of the short night's CPU time is the JIT compiler, even in each query's second run.
- On a layered night at scale 2 (40 queries, 2.39 times DuckDB's CPU time), the JIT compiler has 48% and no vector operator over 1%. That profile showed code being generated for each batch of wide decimals
  that went into a cell, in 4% of its samples. They are now written directly.
- Distinct counts are the worst operators left, at 6 to 9 times DuckDB's time. Spark plans two exchanges and four hash tables for them, and a table of a million groups misses the cache three times a row.
  Reading an exchange one small partition at a time would keep the table in the cache, but needs many partitions. It was not built.
- A heavy key's rows still go to one task when they are grouped in place. An exchange would split them, by its partial aggregate. That task used to make one round trip for each shard,
  which by reasoning is 12 s at 4,000 shards and 3 ms. It now asks for four times as many shards each time, up to 16 MiB. That has not been timed.
- A filter is tested again on the survivors, although the reduction has tested it. No block of a shard is skipped by time: a shard is in the order of its key, and of time only within a key.
- A shard in mapped files is packed and unpacked as if it were remote, since a file may prove damaged half way.

## Checks

720 layered queries of six new seeds (`fuzzing/queries layered 770000 6 4`) agreed with Spark. 691 of them used vector operators, and 56 had an operator that lacks one, always `explode`.
The fuzzer had found one fault earlier: without adaptive execution, Spark replaces a repeated exchange after the pipelines are marked, and the pipeline did not know the replacement.
Of the conformance tests, 13 of TPC-H's 22 queries used vector operators, 144 of TPC-DS's 156, and 586 of 5,451 statements in 65 of Spark's SQL files. None of those runs as a night, so
only the operators above a block are ours.
TPC-DS found a wrong answer that the fuzzer and our own drivers could not, since they turn `spark.sql.unionOutputPartitioning` off. With it, Spark zips the partitions of a union's branches and leaves out the
exchange above, and our union put them one after another, so four queries gave each group several times. Such a union is now left to Spark.
Covariances agree with Spark's to the bit, except where Spark falls back on sorting its groups and so merges them in another order.
