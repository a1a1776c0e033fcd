# Groups, sorts and windows over batches

Spark's operators cost about 980 core-nanoseconds a row to group by a pair of keys, and 1,980 to group and then rank. A prototype over words took 123 and 203, but had no
spilling, no nulls in keys and no decimals beyond 64 bits. This entry is about the operators that replace it, and about the pipeline that hosts them. They have since been [turned on](vector-pipelines.md).

## Decisions

**No result depends on when memory ran short.** A task that runs again must give the same rows, and `first`, ties and sums of doubles see the order of their input.

| Option for a full hash table | Verdict |
|---|---|
| Spill partial states, and merge them later | Rejected without building it. It regroups floating sums, and every state needs a format on disk |
| Freeze the table, and spill the rows of all other groups | Chosen. A group is never split. Spilled rows are numbered, and results are merged by each group's least number, which is the order that memory gives |

**The hash table** has one word in each slot, with the hash's high bits above the key's number. A batch is placed by those bits alone, and its keys are then compared a column at a time.
Our first idea was to number a row whose key differs after the rest of its batch. The numbers would then depend on the secret seed, so such a batch is undone and done row by row.
With a tag of 32 bits, nearly every batch would have been undone at 16 million keys. So the tag has all the bits that the number does not need.

**Partial results are Spark's own buffers.** Core has only a few aggregates, and an average is a sum and a count under Spark's own final expression. Either phase can therefore stay Spark's,
and `DISTINCT` inside an aggregate needs no code, since Spark's planner makes phases of it.

**Clustered input is cut into segments,** of about a batch of whole keys, and each gets an operator of its own. That one class gives a hash table that stays in the cache, a sort of
short stretches, and spilling for a heavy key. We had assumed that a shard is clustered by its key. It is clustered by the key's *word*: NULL lies among the rows of 0, and strings lie by their hash.
So segments are cut where the word changes, which a galloping search finds from a few rows. Grouping with no hashing is left to input that is sorted by all its keys.
A window's sort does not use a shard's order yet, since the operators above it may rely on the full order that Spark's plan promises.

**A window's `min` and `max`** use two stacks, and keep the front's tails for only one block. A monotonic queue would need memory for a whole frame, which may be on disk.
Sums of doubles over a moving frame are added afresh for each row. A tree of sums would take logarithmic time, but would round differently from Spark.

**Spark's operators stay in the plan,** below a `VectorPipeline` that translates them when it runs. Replacing them would have hidden them from the rules that look into finished stages to decide
which shuffles are repeatable.

**Columns are computed lazily, because Spark's generated loops are.** `HAVING n > 0 AND total / n > 9` must not fail. Our first test of that passed by luck: it did not select the quotient, so the optimiser moved it
into the filter. With the quotient selected, the filter tested it for null first, and divided by zero. Tests for null now come where Spark puts them.

## Speed

`GroupingBenchmark` has 2 million rows of three columns, 8 rows to a buyer, 256,000 sellers, and nearly as many pairs as rows. Figures are a thread's nanoseconds a row, as the median of 7 rounds,
on a machine whose 32 cores had a load of over 100. They include reading the input from plain arrays. So they are not the prototype's fragments, which read packed columns and had a filter.
The first column was taken with the parallel collector, and the second with G1.

| | First version | Tuned | Roofline, by reasoning |
|---|--:|--:|--:|
| Only read three columns | 10 | 10 | |
| Only touch a random slot of a table as large as the pairs' | 19 | 21 | |
| Group by 100 categories | 20 | 21 | 13 |
| Group by seller | 61 | 67 | 30 |
| Group by seller's name | 136 | 133 | 50 |
| Group by buyer, clustered, with no hashing | 27 | 28 | 14 |
| Group by pair | 108 | 113 | 58 |
| Group by pair, clustered | 84 | 76 | 30 |
| Group by pair, in 16 MiB | 685 | 608 | |
| Group, then rank | 195 | 202 | 100 |
| Group, then rank, both in segments | 161 | 158 | 55 |
| Sort by one word | 89 | 99 | 55 |
| Sort, in 16 MiB | 402 | 337 | |
| The first 100 of an order | 11 | 12 | 4 |
| `lag`; `sum`; `max` over five rows | 49; 55; 89 | 42; 45; 70 | 20 |

The roofline counts 3.3 ns for each column that is read or written, 21 for a miss in a large table, and a few for arithmetic. Most cases are two to three times above it. A profile of
"group, then rank" in segments has no single cause: hashing takes 21%, sorting 22%, gathering columns 16%, and growing arrays about 14%.

| Change | Gain by itself |
|---|---|
| Segments | Group by pair from 113 to 76 |
| A window reuses its arrays of positions | 7 to 19 ns |
| A merge compares the first key's words directly | 65 to 75 ns when spilled |
| Sums are emitted as whole arrays, and small tables grow fourfold | About 8 ns together, on clustered pairs |
| Stored strings are touched in a short loop before they are compared | Within the noise |

Cold nights of 50 queries at scale 1 ran once each on four crowded cores, before shards were grouped in segments and with Spark's own joins. All 200 answers matched DuckDB's.

| CPU seconds | With pipelines | Without | DuckDB |
|---|--:|--:|--:|
| Marketplace | 260 | 297 | 24 |
| Layered | 573 | 518 | 22 |

That shows no sure gain, so `spark.hypercube.vector` is off. Nights so small spend 30 to 50 s before their first result, so larger ones must decide.
In a profile of twelve layered queries with pipelines on, three that read Parquet again took 86% of the CPU time. Spark's generated loops had 30% of the whole, the JIT 28% and Parquet 11%, and no vector operator had 1%.
A pipeline cannot yet begin at a scan of Parquet, so it does not reach that work.

## Checks

`GroupingAgainstSparkTest` compares random plans with Spark's results, to the bit and in order, with extremes, nulls, both ANSI modes and no memory. Of 1,050 queries, two differed.
Both were `row_number` over ties without partitions, of which Spark makes a top-k that breaks ties in no fixed way. The generator now adds a unique key there.

We planted twelve faults, one at a time: the two zeros, a sum's carry, a string's length in its sort prefix, a merge's ties, a range's end, a block's tails, a segment's end, an overflowed partial sum,
an eager range bound, the order of spilled groups, a null beside 0, and `max_by`'s ties. The first 300 queries found ten. They missed the carry and the segment's end, so `AggregationTest` has cases
that fail with each of those.

With pipelines on, the query fuzzer passed 400 seeds and 720 layered queries, of which 240 ran with shards grouped in segments.
