# What the operators cost on nights that nobody has tuned for

**The problem.** Such nights took 1.5 to 2 times DuckDB's CPU time, and the aim was half. We expected a few slow operators to be the cause, so we profiled four nights with async-profiler:
marketplace and layered at scale 3, the 61 cards queries that are not held out (without k31) at scale 4, and 44 new queries over 4 million medical claims. The last are not kept.

Figures are CPU seconds without the JIT compiler's, one query at a time on 4 cores of a computer with three to five times too much to do. The answers of the three older nights and of 20 claims queries matched DuckDB's.
The other 24 use Spark's dialect, and were only timed.

## There was no large single cost

| First runs, without building the layout | Largest parts |
|---|---|
| Marketplace | Reductions about 40%. Hash aggregates and probes 5% each |
| Layered | Planning and reductions. All vector operators together under 10% |
| Cards | Planning, then hash aggregates 12%, reductions 11% and exchanges about 10% |

On plain grouping and windows in the shards we already took about half of DuckDB's time. The losses were in queries that left the kernels, or that exchanged all their rows.

## What each change gained

Each claims query ran once in a new JVM, three times in turn with `e4f4e5f1`. The new build also had other people's changes, which were to joins, reductions and planning.

| Change | Query | Before | After |
|---|---|---|---|
| Kernels for `%` of decimals and for rounding to tens | Round amounts | 7.8, 7.4, 6.8 | 0.45, 0.62, 0.47 |
| `count(DISTINCT (a, b))` by its fields | Distinct pairs | 11.2, 7.6, 7.2 | 1.3, 1.5, 1.4 |
| `max_by` of a value that cannot fail | The latest difference | 3.2, 5.2, 3.4 | 0.47, 0.43, 0.44 |
| Kernels compute the arguments of Spark's calls | `date_format` by month | 2.3, 2.0, 2.2 | 0.44, 0.56, 0.56 |
| | A day as text | 5.0, 3.4, 3.3 | 2.2, 1.5, 1.4 |
| | `months_between`, whose arguments never repeat | 2.9, 3.0, 2.5 | 2.5, 2.3, 1.7 |
| Aggregating below the grouping sets | `ROLLUP` of three keys | 2.5, 2.4, 2.6 | 1.3, 1.4, 1.3 |
| Spark's lists in our operators | `collect_set` | 4.0, 3.4, 2.8 | 2.2, 1.8, 1.6 |
| Several `DISTINCT`s are expanded in segments | Two, by the shard's key | 1.7, 1.3, 1.2 | 0.79, 1.0, 0.89 |
| A kernel for `concat_ws` | | 1.5, 1.1, 1.6 | 0.91, 1.1, 1.1 |
| A moving frame's doubles are added in one loop | A week's sum | 1.6, 1.5, 1.6 | 1.2, 1.2, 1.2 |
| Tighter loops in the hash table, null arguments skipped, and the exchange | Two `DISTINCT`s by another key | 3.8, 3.6, 3.7 | 2.5, 3.2, 3.3 |
| Those, and decimals in two words | A ratio and a `DISTINCT` | 4.8, 8.1, 6.4 | 4.8, 4.4, 3.7 |
| Percentiles by sorting, in place of hashing | A median | 2.2, 3.5, 3.1 | 2.9, 3.4, 2.2 |
| Reversing a falling run | The latest row of each key | 1.5, 1.6, 1.6 | 2.0, 2.0, 1.5 |

The last two rows show no gain. In single warm runs, the aggregates of the cards query with two medians went from 1.5 s to 1.0 and 1.2. The reversal gained nothing warm either, and was withdrawn.

**Exchanges.** LZ4 was half of the cost of writing and reading the blocks of nine cards queries. With only that switched, one run each, they took 19.0 s with it and 16.9 without, of which the files had 3.0 and 1.5.
The price is scratch space, so it applies only on one machine, and to tasks that send at most 32 MiB.

Not timed by themselves: dense integer keys found through an array; a run of one string hashed, copied and sent once; a join's tuples projected without generated code; filters that read a shard's strings in place.

## Wrong guesses

- We began with wide decimals, before the first profile had come. They were about 2% of the cards night.
- Tightening the hash table did little. Its time is cache misses: one for the slot, one for each key, a second for each string, and one for each aggregate.
- The first aggregate over Spark's states packed a result as it came. `percentile_approx` gives a decimal with another scale than its type has, which made it ten times too small. The comparison with Spark found that before it was used.
- The nights that we had did not show the worst cliffs. Writing 24 queries with functions that had no kernel did.

## Not built

| Idea | Why not |
|---|---|
| One exchange for a `DISTINCT`, by the group's keys | A heavy group would go to one task, and the physical plan does not know how many groups there are. Such queries still take 2 to 6 times DuckDB's time |
| A compact buffer for percentiles | Either phase may be Spark's, so a value travels in 28 bytes. Medians outside the shards take 2 to 10 times DuckDB's time |
| Lookups and stages kept for the whole night | It is the likeliest way to half of DuckDB's time on a long night. Queries would share failures, cancellation and the ledger, which needs fault tests |
| Skipping blocks by their least and greatest values | A shard is in its key's order. A week's filter over 4 million rows took 0.01 to 0.02 s of reducing, and its planning 0.05 |
| Cells that give batches | About 3% of the marketplace night, and it changes how helper threads hand rows on |
| Parquet written from columns | A result costs about 1 µs a row, and most are small |

Still Spark's, at 1.4 to 4.3 s for 4 million rows: `collect_set` over a window, `explode`, averages of intervals, `window()` and `approx_count_distinct`.
