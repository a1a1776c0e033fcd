# Testing the join from outside

## The problem

A row lost between a band's edge, a folded cell and a split value does not crash anything, and no analyst would notice
it. So the fuzzer and most of the tests in `spark/` were written before the engine, from the issues alone, and not by
its author.

## The fuzzer

`spark/src/test/java/hypercube/spark/fuzz` draws tables, a join, and settings, all from one seed. 600 seeds run in CI.
For others:

    mvn test -Pfull -pl spark -am -Dtest=FuzzerTest -Dsurefire.failIfNoSpecifiedTests=false \
        -Dfuzz.first=1000 -Dfuzz.count=100000        # -Dfuzz.rows=200000 for large tables, -Dcores=N

A case fails on a wrong multiset, an error, a fallback that is not an outer, semi or anti join, more rounds than the query
needs, or rows shuffled outside 0.9 to 1.1 of the estimate. It is then shrunk and printed as SQL to paste into Spark.

**Two oracles.** Spark's own joins mean exactly what we must mean, but would double the cost. DuckDB, in process, is
much cheaper, but with the engine absent it disagreed with Spark on 67 of the first
1,500 queries, mostly over decimal rounding, floats, overflow, collations and -0.0 inside structs. Keeping such queries
out would have removed the very cases that bands and keys get wrong. So DuckDB is asked first, and Spark decides where it
differs. Spark also decides one case in 16 regardless, lest the engine share a mistake with DuckDB.

**Steering.** A random join is nearly always empty or huge. DuckDB counts each draw first, and all the huge ones and most
of the empty ones are drawn again.

**Reaching the means.** At first only 75 of 1,000 plans used a band: most drawn bands had one edge, and one NaN in a
column turns its bands off. After drawing more windows and fewer NaNs it is one in seven. The tally counts each of the 16
combinations of folding, bands, pruning and splitting, and every run of a few thousand meets them all.

## The count

The aim was 100,000 queries. **92,701 were run**, on a few cores of a busy machine while the engine was still
changing; a query costs 0.2 to 0.3 core-seconds, most of it Spark's. No seed is counted twice.

| Engine at | Queries | Agreed | Of those, not empty | Undefined | Failed |
|---|--:|--:|--:|--:|--:|
| `81b3361`, `15285eb` | 5,250 | 5,250 | 4,420 | 0 | 0 |
| `e674026` | 25,500 | 25,488 | 21,543 | 10 | 2 |
| `736f8cb` | 41,501 | 41,491 | 35,001 | 9 | 1 |
| `01ef708` | 20,250 | 20,242 | 17,193 | 8 | 0 |
| `e674026`, tables of up to 200,000 rows | 200 | 200 | 173 | 0 | 0 |
| **All** | 92,701 | 92,671 | 78,330 | 27 | 3 |

Two failures were the fuzzer's own: a semi or anti join that Spark pushed into a union was taken for an unexpected
fallback (see below).

**The third is a wrong answer that is not explained.** Seed 621666 failed once at `736f8cb`: a four-ring over struct keys
with a band, `ORDER BY ALL LIMIT 7`, `spark.hypercube.share` on, 12 workers and 2 slices. The run was stopped before it had
printed the two answers, so we do not know which rows differed. The same seed then agreed 1,176 times on that commit, so
the cause is a race or a rare state. [Two races in the cache of splits](first-run-at-scale.md) would explain it, and were fixed later.

## 102,000 more, after the cache was mended

At `289fe43`, with every check on:

| Queries | Agreed | Of those, not empty | Undefined | Failed | Wrong answers |
|--:|--:|--:|--:|--:|--:|
| 102,000 | 101,980 | 86,377 | 17 | 3 | 0 |

All three (seeds 40301901, 40305031, 40412026) shuffled *less* than their estimate. They order by a constant, Spark drops that
sort, and the `LIMIT` then stops the join early. The fuzzer now excuses this only where Spark's own plan has no sort.

At the earlier rate of one in 100,000, a clean run of this length would happen by chance one time in three. So a second reader went
through the cache, the passes and the fetch looking for races, and wrote `CrowdedCacheTest`: eight analysts share tables whose
splits have several pieces, while Spark evicts at random every 20 ms and tables push each other out. 1,000 fuzzed queries were
also run with 60% of the cached splits ignored at each pass. Neither gave a wrong answer, and no race was found. The reading did
find two bugs that are no races, and that the fuzzer does not draw; they are the last two below.

## What it found, and what it did not

The wrong guess was that the bugs would be in the routing, the bands or the kernel. None was traced there. Every known bug
was where the engine meets Spark, and was found by a query written by hand to hurt, most of them after reading the code:

| Bug | Effect | Test |
|---|---|---|
| The threads of a pass over shared columns shared one copy of the expressions, and so a lambda's variable | **Wrong answer**: 45,740 rows for 50,000 | `SharedColumnsTest` |
| Which task gives which rows differs from run to run, and `randomSplit` assumes that it does not | **Wrong answer**: 3,009 rows in the splits of 3,000 | `ActionsTest` |
| Two subqueries that call the same non-deterministic function were taken for one table | **Wrong answer**: both saw the same draws | `ChanceInputTest` |
| `VALUES` that differ only in the sign of a zero were taken for one table | **Wrong answer**: -0.0 for 0.0 | `keys.sql` |
| A scan's filter lost the `IS NOT NULL` that guarded a function | The function was called on NULL | `ActionsTest` |
| A join in a recursive `WITH` was planned before its input existed | Internal error | `around.sql` |
| `x IN (subquery) OR ...` could not be named among the fallbacks | Error, even with the engine off | `around.sql` |
| Spark's nested loops read a block's output many times | `SLACK_EXHAUSTED` | `ActionsTest` |
| `rdd.union(rdd)` reads each seat twice in one stage, which was taken for redoing lost work | `SLACK_EXHAUSTED` | `ActionsTest` |
| The threads of a pass are no tasks, so they ran without the session's settings, such as the legacy parser of times | **Wrong answer**: 0 rows for 50 | `SharedColumnsTest` |
| A scan for two atoms filters by the OR of their conditions, and Spark moved a common one ahead of its guards | Division by zero | `inputs.sql` |

The fuzzer's tables are too small for threads to race, and it draws only the SQL that its author thought of. A large
count shows that the routing is right; it does not show that the extension is.

## After the new kernel and families

| Commit | Queries | Agreed | Undefined | Wrong answers | Other failures |
|---|--:|--:|--:|--:|---|
| `91376fc`, with `-Dfuzz.night=true` | 20,000 | 19,994 | 5 | 0 | 1: a [failed shared round](families.md) passed its estimate; fixed |
| `ec5c0d7`, a sixth of them with `-Dfuzz.night=true` | 102,000 | 101,975 | 23 | 0 | 2: two rounds for one block |
| `e8ec0c5` | 14,000 | 13,993 | 7 | 0 | None |

In the second run 17,849 answers were sifted from a shared round. Its two failures (seeds 50101803 and 50510802) gave the right
answer. Spark's optimiser found that a condition was constant or had one side, made a bare product of the join, and pushed a `LIMIT`
into it, which ends a block. The fuzzer allows that only for a product that was written as one. Neither was changed.

## Does it notice?

Three bugs were planted in the core, one at a time:

| Planted | Result |
|---|---|
| Any side of a split value may spread | 58 wrong answers in 600 queries |
| Equal rows are combined although they serve different atoms | Not noticed in 500 queries; `inputs.sql` now has a case that notices |
| A row that just touches a band's upper cut is not sent beyond it | Not noticed in 250 queries. Bounds carry slack, so no matching row should lie exactly there |

## What the tests had wrong

- Spark pushes a `LIMIT` into the sides of a bare product, and a semi join into a block or into each branch of a union. The
  fuzzer took the extra round or fallback for a failure, and now allows just these.
- The check that a join ran in a round at all was left switched off in all the runs counted above. It is on since `feea644`.
- The first triangle over "three values" had only three payees, so a few dozen rows could be in a triangle, and 30 of
  250 workers had any. The star keeps that data. The triangle has three clearing houses instead, which showed a real
  imbalance of 1.28 times at 250 workers; `f0ad96f` brought it to 1.24.

## Programs that know nothing of us

Once each, on 6 threads of a busy machine, with equal results (`DataFramesTest` with `-Dtransfers=2000000`, and
`StockSparkIT`):

| | With the extension | Without |
|---|--:|--:|
| GraphFrames' triangle motif, 2 million transfers | 2.2 s | 71.7 s |
| A triangle of DataFrame joins, 2 million transfers | 8.2 s | 72.1 s |
| The `pyspark` package and the jar, 300,000 edges with string keys, all cores | 2.0 s | 3.9 s |

## Left as it is

- One task that reads a partition of a join's RDD twice, as `rdd.zip(rdd)` does, fails. Cache the RDD first.
- A condition that overflows on some pair of rows may raise its error in one order of joining and not in another, as in
  Spark itself. The fuzzer counts such a query as undefined. Seed 17800787 was taken for a bug in our derived filters, but
  the filter that overflows is one that Spark infers, and Spark's own plan raises the same error.
