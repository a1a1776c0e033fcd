# Standing on Spark

## The problem

The join is the only part that is ours to get right. Analysts already write Spark SQL, and a second parser, type system and
scheduler would each be a source of wrong answers. The question was whether Spark's row-at-a-time machinery would eat the gain.

## Options

The figures are from the prototypes that came before this code: the triangle over 6 million transfers, on 16 cores.

| Option | Rows shuffled | Seconds |
|---|--:|--:|
| Spark's own pairwise joins | 338 M | 36 to 69 |
| The cube as `explode` and `repartition`; the shuffle alone | 234 M | 13.5 |
| The cube with packed tiles, join included | 233 M | 1.7 |

So Spark is no bottleneck as long as rows never pass through it one at a time. An engine of our own was not built.

## Where the block is recognised

**Before scans are fixed**, as a pre-CBO rule, and not in the planner. After push-down each use of a table is a scan of its own,
with some of its filters swallowed by the source; three uses could no longer be seen as one table, and folding needs just that.
The block becomes a *leaf*, and hands each source back to Spark when it runs. That is how derived filters reach the scans, and it
keeps adaptive execution from re-planning a survey that is already done.

## What Spark still decides

The core compares only 64-bit words. A wider key is its hash, and Spark's own `=` confirms the finished tuple; a band is a loose
bound in doubles, and Spark's own comparison confirms it. Collations, NaN, -0.0 and decimal rounding therefore have no second
implementation that could disagree. It costs 8 bytes a row for a hashed key.

## What bit us

- Spark reads an input twice for `ORDER BY`, and partition by partition for `LIMIT`. Either would fetch the tiles again and break
  the 1.5x promise, so `ShuffleBeforeRereadingJoin` puts a shuffle between.
- The first version dropped `IS NOT NULL` from the filter that it gave the scan, and so called a guarded function on NULL. It also
  took two `VALUES` lists that differed only in -0.0 for one table. The independent tests found both.
- Spark writes constants into generated code, so every variant of a night's query was compiled anew on every executor. Ours are
  passed by reference.
