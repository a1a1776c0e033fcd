# Testing the join from outside

## The problem

A row lost between a band's edge, a folded cell and a split value does not crash anything, and no analyst would notice
it. So the fuzzer and most of the tests in `spark/` were written before the engine, from the requirements alone, and not by
its author.

## The fuzzer

`spark/src/test/java/hypercube/spark/fuzz` draws tables, a query, and settings, all from one seed. CI runs 480 seeds and 480 more single blocks in local mode,
and 160 on three executors of two cores. For others:

    fuzzing/queries build
    fuzzing/queries 1000 100000 8            # the first seed, the count and the threads
    fuzzing/queries 1000 10000 8 3 2         # on 3 executors of 2 cores

A quarter of the seeds draw one block over awkward types, as this section describes. The rest draw
[nested queries](#the-wider-grammar), which came later; the seeds named before that section now give other cases.

A case fails on a wrong multiset, an error, a fallback that is not an outer, semi or anti join, more rounds than the query
needs, or rows shuffled outside 0.9 to 1.1 of the estimate. It is then shrunk and printed as SQL to paste into Spark.
The baseline and the excuses are now [stricter](#stock-spark-as-the-baseline) than the sections in between say.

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
the cause is a race or a rare state. [Two races in the cache of splits](../measurements/first-run-at-scale.md) would explain it, and were fixed later.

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
| `91376fc`, with `-Dfuzz.night=true` | 20,000 | 19,994 | 5 | 0 | 1: a [failed shared round](../decisions/families.md) passed its estimate; fixed |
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

## The wider grammar

An audit found four wrong answers that over 300,000 fuzzed queries had not. The fuzzer aliased every column, put one block in one of
eight fixed frames, ran in local mode, and let Spark overrule DuckDB. [The engine's side](../decisions/meeting-spark.md) is told elsewhere.

More frames would have held only the queries that we already knew. Instead every relation of the new grammar has a table's seven
columns, and perhaps others or some twice, so any construct can be the input of any other: blocks, outer and semi joins, LATERAL,
correlated and limited subqueries, WITH read twice, windows, set operations, groups and top-N. Keys may be sums of doubles in any
order, or casts and remainders that another join guards. One query in five is run by another action than `collect`, such as a pivot, a
cache, `randomSplit` or a write. The same property lets the shrinker put any relation in the place of one that contains it. Spark's validation of
plan changes is on.

**Who decides.** Spark's own plan is often wrong about orders and limits, so it may settle only what a *value* means. Nested queries
therefore have only types that mean the same in both engines, and DuckDB alone decides their rows, their order, and the number and kind of
their columns. The awkward types stay with the single blocks, where Spark still decides, but is now asked without the outer LIMIT.

**Ties.** A subquery's LIMIT may cut through ties, and then several answers are right. Each row of such a query names the id that it is there
for. DuckDB is told to break the ties in favour of those ids, and then of ids that give no rows, and its answer must equal ours. Any way to break
ties is right, so this accepts no wrong answer; and if ours is one of the right answers, DuckDB gives it.

**What is allowed, and why.**

| Allowance | Reason |
|---|---|
| An error that Spark raises too, without the engine. All arithmetic errors count as one | The data may really be bad, and two plans may meet different bad rows first. The earlier excuse, that *some* order of joining would overflow, is gone |
| Where DuckDB disagrees, it is asked again with its optimiser off, and that answer counts | Its optimiser gave 17 rows for 6 on a semi join under a top-N under another semi join. Spark and the unoptimised DuckDB both gave 6 |
| A single block may be left to Spark if one of its conditions overflows on some rows, and the engine gives that as its reason | That is the engine's rule for errors in keys and filters |
| A nested query, or any query on a cluster, may shuffle less than its estimate | A LIMIT may stop a join early, and an estimate may hold a reserve. More than 1.1 times still fails |
| A nested query's rounds are not checked, and any of its inner joins may be left to Spark | Spark makes joins of its own from subqueries. Instead a run fails unless 90% of its blocks ran in the cube, each join that was left counting as a block. We see 97 to 98% |

### On the code that was audited

With the engine of `d5c2091`, 26 of the first 750 cases failed on three executors (seeds from 0), and 17 of the first 500 in local mode (seeds
from 1000). So the seed, less the first, is the number of queries that it took. The queries are as the shrinker left them, without `WHERE TRUE`.

| The audit's finding | Seed | Shrunk to | What happened |
|---|---|---|---|
| 1. A repeated column | 1351, local; first 1165 | `SELECT * FROM r0 t0 JOIN r0 t1k ON t1k.tag = t0.tag AND t1k.c NOT LIKE 'n%' JOIN (SELECT t.*, t.x FROM r0 t) t1 ON (t0.b IS NOT DISTINCT FROM t1.a) AND t1.tag >= CAST(t0.c AS BIGINT)` | The plan lost a column. Validation stops it before the garbage is read |
| 2. A LIMIT through ties | 541, cluster; first 520, with a scalar subquery | `SELECT t1.id, t1.c AS v FROM r0 t0 JOIN r0 t1 ON t0.id = t1.id WHERE t1.id IN (SELECT id FROM (SELECT id, tag FROM (SELECT t.id, count(*) AS tag FROM r0 t GROUP BY t.id) u ORDER BY tag % 2 LIMIT 8) u)` | 7 rows for 8 |
| 3. Top-N under projections | 203, cluster; failed in 2 runs of 4 | `SELECT t.tag, t.x - t.y BETWEEN 0 AND 5, t.* FROM (SELECT t.id, ..., t.tag FROM (SELECT t1.id, t1.* FROM r0 t0 JOIN r1 t1 ON t0.b = t1.a) t ORDER BY t.b DESC, t.id, ..., t.tag LIMIT 3) t` | Other rows |
| 4. Sums of doubles | 1392, local; 341, cluster | `SELECT * FROM r0 t0 JOIN r0 t1 ON (t0.tag / 10) + (t0.x + t0.y) = (t1.tag / 10) + t1.y + t1.x` | 1 row for 2 |
| 12. A join in LATERAL | 1223, local | `... FROM r1 t0 LEFT JOIN LATERAL (SELECT u0.* FROM r0 u0 JOIN r0 u1 ... WHERE u0.x < t0.x) t1 ON TRUE ...` | `explain` showed one block of two, and did not say so |
| 14. A scalar subquery in a join's condition | 552, cluster | `SELECT * FROM r0 t0 JOIN (SELECT t1.* FROM r0 t0 JOIN r0 t1 ON t0.b = t1.a AND t1.tag <= t0.tag + (SELECT count(*) % 7 FROM r0 u0)) t1 ON t0.tag <> 0 AND t1.id = (20 % t0.tag)` | `PLAN_VALIDATION_FAILED` |
| 15. A guarded cast | 1098, local; first 1085, a remainder | `SELECT t.tag FROM (SELECT t1.* FROM r0 t0 JOIN r0 t1k ON t1k.tag = t0.tag AND t1k.c NOT LIKE 'n%' JOIN r0 t1 ON t1.id = CAST(t0.c AS BIGINT)) t` | `CAST_INVALID_INPUT` |

### What it found after those were mended

| Bug | Effect | Test |
|---|---|---|
| An input is optimised twice, and the second time Spark pruned a column that an EXISTS compares | Internal error | `around.sql` |
| `randomSplit` over a WITH that is computed once saw other partitions in each split | **Wrong answer**: 3 rows for 2 | `ActionsTest` |
| Spark estimates that an OFFSET leaves no rows, and adaptive execution then drops a LIMIT above it | **Wrong answer**: 35 rows for 2 | `around.sql` |
| Spark moves `u.a = t.a + 1`, or an equality with an implicit cast, above a correlated LIMIT | **Wrong answer**: 0 rows for 3 | `lateral.sql` |
| Spark forgets a correlated LIMIT's sort if a key is not among the columns. Found by reading the plans of the last one | **Wrong answer** on a cluster | `ArbitraryChoicesTest` |

The last three are Spark's own, and `--pairwise` still has them. The old fuzzer would have let Spark's agreement excuse them. We
could have kept them out of the grammar, but an analyst would still have met them, so the extension now steers Spark around them. Our first try at
the equality negated it twice, which Spark simplifies before it looks.

The first four came from 3,000 queries in local mode and 2,000 on the cluster. Those runs cost 0.6 and 1.5 core-seconds a query, from a cold
start on a machine with three times more work than cores; nearly all of it is Spark's.

Not drawn: USING and NATURAL joins, whose stars the two engines order differently; ROLLUP; recursion; sums of doubles; views; and
awkward types under the nested constructs.

### 100,000 queries of the wider grammar

All runs were on eight-core VMs, cold, with `fuzzing/queries`. A cluster was three executors of two cores on one VM. Machine *n* of 26 began at
the seeds 1,000,000 + 100,000 *n* and 50,000 above that, so **the later runs repeat the earlier ones' seeds**, and the fixes were made with those in view.

| Engine at | Queries | On a cluster | Wrong answers | Other failures |
|---|--:|--:|--:|---|
| Before the floating sums were kept in order | 38,000 | 6,000 | 3 | 28 |
| `b4f83e4` | about 101,000 | about 10,000 | 1, of `randomSplit` | 6 |
| `adfd7a7`, stopped shortly before its end | over 90,000 | over 9,000 | 0 | 1, and the slow seed had not yet been reported |
| `9fc08a9` | 102,200 | 10,200 | 0 | 1 |

In the last run 102,069 queries agreed, 94,361 of them on an answer with rows. In 130 Spark raised an error without the engine too. 98.1% of
the blocks ran in the cube. [What was mended](../decisions/meeting-spark.md) is told elsewhere. Two things remain:

- **Seed 3201747** raises `CAST_INVALID_INPUT` in a join that was left to Spark, where Spark's own plan answers. Under other settings Spark
  raises it too, so it probably escapes only because another input is empty. Seeds 1601951 and 2201464 failed alike in one run and not in the next.
- **Seed 3451693** gives its cells 290 bytes, is cut into 1.5 million slices, and takes more than the five minutes allowed. In `9fc08a9` the planner
  priced the request for each slice, and the seed took 38 s. But then `FetchGroupQueueTest` found no small cell that was still cut into pieces, so that path
  would have gone untested, and we took the change back. It is the only difference between that engine and today's. The seed passes since [slices are handed out in runs](../decisions/idle-cores.md).

Two allowances were added after the first run. Spark fails on some nested WITHs with an error that has no name, which now counts as shared like any
other. The second let a case pass if the engine answered and Spark, as the oracle, overflowed. A second reader showed that this could hide a wrong answer, so it
is gone again. It had excused two of the 130 cases, probably the seeds 1201041 and 1800012 of the first run, whose answers are therefore unchecked.

## Stock Spark as the baseline

"Spark without the engine" was our own session with the join switched off, in which two of our rules still fired. An error of those rules would have excused
itself. The baseline is now a session that has no extension at all. One thing of ours cannot be kept from it: the numbers of WITH definitions
start at 2^32 in the whole JVM.

Every way to pass without meeting all the checks is an `Excuse`. Each is counted, and a run fails if one passes its cap, which is two cases and a share of all.

| Excuse | What must hold | Cap |
|---|---|--:|
| Stock Spark fails too | It raises the same error. Internal errors must also begin with the same words | 0.5% |
| Stock Spark misses the error by a bug of its own | DuckDB raises one when it follows the text, and Spark's own joins raise the same with only [the mends](../../docs/reference/spark-fixes.md) installed | 0.05% |
| Stock Spark overflows where the engine answers | Stock Spark gives the engine's rows when its arithmetic wraps around instead | 0.05% |
| Stock Spark [rounds a decimal](exact-casts.md#the-query-fuzzers-oracle) | The query has arithmetic to which the mends add places, and Spark's own joins give the engine's rows with only the mends installed | 0.5% |
| Under 0.9 of the estimate was shuffled | Stock Spark's plan has a limit above a join, or some block was never read | 3% |

So estimates have a lower bound again, in nested queries and on clusters. On a cluster an estimate may hold a reserve, but no more than the third that losing one
executor needs. We had guessed that nested queries stop early too often for a bound; none of the first 1,500 did.

**Seed 3201747 was Spark's bug, and our guess about an empty input was wrong.** Stock Spark drops the sort and the correlation of the query's LATERAL
([the second of its wrong answers](../../docs/reference/spark-fixes.md)), keeps three rows of the whole table, and so never meets the row whose cast fails.
In the shrunk case, DuckDB shows that `'n/a 8'` passes every join before the cast. The error is right, and the engine is unchanged. `FuzzerTest` runs the seed.


### New seeds against that baseline

All ran in local mode, on four threads of a machine that had three times more work than cores.

| Engine at | Seeds from | Queries | Agreed | Stock Spark fails too | Under 0.9 of the estimate, excused | Wrong answers | Other failures |
|---|--:|--:|--:|--:|--:|--:|--:|
| `c547c4c` | 7,000,000 | 20,000 | 19,977 | 23 | 88 | 0 | 0 |

The other two excuses were never needed. 18,481 answers had rows, 98.1% of the blocks ran in the cube, and 2,731 blocks were reduced.

Two more runs followed, while the reduction was being widened to the whole plan, and each was stopped early. Neither gave a wrong answer.
That at `778827a` had 4 failures in 9,750 queries from seed 7,100,000, and that at `5799dac` had 2 in 8,250 from seed 7,200,000.

| Seeds | Cause | |
|---|---|---|
| 7103198, 7103706, 7107585, and 632 in CI | An input that was optimised again got an alias with its own child's id, which Spark's validation refuses | Mended |
| 7203190, 7203821 | A reduced query whose rows became JVM objects could not store them. It took that for a false error, ran again unreduced, and answered rightly. Only the lower bound on the estimate showed it | Mended. The tally now counts the queries that run again |
| 7102286 | The answer is empty, and 401 of 465 estimated rows were shuffled. It passes without adaptive execution, which probably ends the query while another block is half fetched. The excuse covers only a block that was never read | Left as it is, since no promise is broken |

An error in announcing a case's own query to its batch used to be ignored. It is now judged like any other, since a night would fail the query for it.

**One wrong answer was Spark's.** With those mends, at `545fd4a`, 4,000 more ran from seed 7,300,000. 3,994 agreed, stock Spark failed too in 5, and seed 7303031 lost a row.
Stock Spark's answer is wrong too, and so is that of `c547c4c`. The query is a UNION ALL of two FULL JOINs, each with an INTERSECT ALL over the same window. It is right with
`spark.sql.unionOutputPartitioning=false`, and also with `spark.sql.exchange.reuse=false`. So Spark probably counts on a union's partitioning and loses it when it reuses an exchange.
The gateway and the embedded engine now turn the first off, and a reduced plan keeps its unions in one task by itself. In that run 60 queries ran again unreduced after an error. They were not
examined one by one, and the grammar draws failing casts on purpose.

## Columns with two names, joins by name, and views

An audit found a wrong answer that no grammar could draw: [one column as two keys](../bugs/one-column-two-keys.md). The nested grammar now also has
a column under two names, `USING` and `NATURAL` joins of every kind, temporary views, a view that is read twice, a correlated `LIMIT` below another
correlated operator, and a subquery that chooses through ties above a union. DuckDB reads a view's query in place.

Only the seeds from 100,000,000 on draw these, so every earlier seed still names the case that it did. Among batches it is the odd ones.
CI runs 140 of them. With that bug's fix taken out, two of the 140 failed. The 1,500 seeds from 100,001,000 on all agreed with the oracles.

    fuzzing/queries 100010000 5000 8
    fuzzing/queries batches 100010000 42 8 3 2

## Layered queries

Once the reduction covered whole plans, a row could be lost below any operator, and the fuzzer's batches had few of those between a hop and its table.
The nested grammar could not simply be reused: its joins are unselective and its tables tiny, so a reduction would have dropped almost nothing.

    fuzzing/queries layered 1000 100 6           # the first seed, the number of seeds of 120 queries, and the threads
    fuzzing/queries layered 1000 100 6 3 2       # on 3 executors of 2 cores, one of which is killed under every sixth seed
    fuzzing/queries layered 2000000 100 6        # mostly lookups, in batches that share facts under other zones and settings

`Payments` draws tables in which many rows continue an earlier one, with NULLs, duplicates, heavy keys, and string, composite and mixed-width keys.
Times and amounts lie on round values and one unit to either side. Each of 35 kinds of `Layer` takes and gives the same columns, so they nest in any order.
`LayeredQueries` puts them under rings, chains, traces and bursts, and `HopBounds` spells the bounds in 39 ways. DuckDB alone decides, and the tables grow between batches.
Every construct names itself in a comment, so a shrunk failure says what it needs. CI runs one seed on three executors, with a loss.

**It cannot pass by reading everything.** `ReductionCoverage` counts a construct as reduced only if every large scan of its query lost a quarter of its rows, and
a long run fails if a construct that a reduction should pass never was. On the last two engines below, each construct was reduced in 60 to 2,159 queries.
7,129 queries had a single cell, 7,048 a grid, and 376 an input that stayed in place. 39 ran while one of 7 executors was killed, and stock Spark failed too in 4.

### The count

The aim was 50,000 queries on the finished engine. **49,060 were run, of which 22,500 on the last two engines below, with no failure**, while it was still changing, on a machine with
three times more work than cores. A query costs about half a core-second in local mode, and about twice that on a cluster. Runs were stopped by hand, and count to their last line of progress.

| Engine at | First seeds | Queries | Of those, on executors | Wrong answers | Other failures |
|---|---|--:|--:|--:|---|
| A draft of `5acfb4e`, and that commit | 200, 300 | 1,470 | 0 | 5 | 1, the grammar's own |
| `778827a`, `d7d5047`, `a36295b` | 400, 0, 500, 2000 | 12,120 | 4,120 | 0 | 1 invalid plan, 1 failure of stock Spark's that was not yet recognised |
| `5799dac`, `6475357` | 3000, 4002, 5000, 6000 | 3,500 | 1,000 | 0 | 6 moved less than an estimate |
| `478c6f5` | 7000, 8004 | 8,750 | 1,250 | 0 | 2 fetched their rows twice |
| `a1052d0`, tables of up to 4,000 rows | 10000 | 720 | 0 | 0 | None |
| `899131c`, with the pages mended | 11000, 8013 | 16,500 | 5,000 | 0 | None |
| `2106d68` | 12000 | 6,000 | 0 | 0 | None |

| Found | Effect | |
|---|---|---|
| The other columns of a null-safe join, as in INTERSECT, were tested as bounds, which no NULL meets | **Wrong answer**: all five | Mended; `ReducedQueriesTest` |
| An input that was optimised again got an alias with its child's id | Spark's validation refused the plan | Mended |
| Each of Spark's hash tables takes a whole page, and a core has 16 at most. One task with the many joins of a layered query ran out of memory on a few hundred rows | The task was tried again, and could fail for good. We saw it only as rows fetched twice, and found the cause in one rerun's log | Mended by `TaskPages` and smaller pages; `ReducedQueriesTest` |
| A grid's input runs its own adaptive plan on a thread of Spark's pool for exchanges, and waits there for more of them | Five deep queries at once deadlocked the tests' pool, which had 12 threads (seed 9009 at `478c6f5`, in a run for a planted defect) | **Open.** Spark's default is 1,024 threads, and we have not seen that used up |

Two allowances were added. An estimate for copied inputs, or for a single cell with Spark's own joins in it, is only a ceiling, so fewer rows may move; that excuse is capped at 3%.
And an error without a name now counts as shared if stock Spark's optimiser raises it in the same class. Over no rows, DuckDB's ROLLUP gives a grand total and Spark's gives none, so that row is filtered out.

### Planted defects

Each was switched on alone, in local mode, until a query failed. All that were caught were caught by a wrong answer. The same seeds gave none under a defect that was missed.

| Planted | Caught after so many queries |
|---|--:|
| An anti join thins its left side as a semi join does | 27 |
| So does a left join | 23 |
| So does an EXISTS under OR | 1 |
| A full join is taken for a left join | 8 |
| NOT IN's right side is looked up by key, and loses its NULLs | 86, after a miss in 1,200 |
| The reduction passes a LIMIT | 125 |
| A computed column is taken for the column that it reads | 32 |
| A ROLLUP's keys pass, although some rows have NULL for them | 396, after a miss in 1,200 |
| A bound on an aggregate tests the group's rows | 40 |
| A window's rows are thinned one by one | 43 |
| A window loses its partition of NULLs | 45 |
| A union's branch that cannot be read is ignored | 105 |
| A partner is sought only in a union's first branch | 2 |
| A null-safe key loses its NULLs | 89 |
| A bound is one unit too tight | 1 |
| An OR is taken for its first branch | 4 |
| `x IS NULL OR` before a bound is ignored | 208 |
| A `coalesce` is taken for its first option | 127 |
| `abs(x)` is taken for `x` | 195 |
| A cast to a date is taken to round nothing off | 240 |
| A filter on a day or a year ends one unit early | 446 |
| Bounds are chained without the lags between a table's times | 1,127 |
| One message in a hundred between twins is lost | 27 |
| The rows of heavy keys are dropped | 1 |
| Eight bits of a cycle mask are lost | 14 |
| A covering query is as tight as its first member | 455 |
| A quorum asks for one row too many | 2 |
| Its window is one unit too short | 258 |
| It drops heavy keys | 42 |
| It cuts the keys that a window needs whole | 220 |
| It forgets that a lookup may repeat a row | 637 |
| It cuts days in UTC, whatever the zone | Missed in 1,680. With only bursts drawn, 312 |
| It cuts the groups whose least or greatest time it counts by | **Missed** in 1,680. With only bursts drawn, missed in as many |
| Groups run in place, whatever their keys | 48 |
| An error from a part of a group is not taken for a false one | **Missed** in 2,340, and in 1,680 bursts |

The first two misses were the grammar's. It drew an empty hop again, and a NULL empties NOT IN; and it never tested a ROLLUP's keys for NULL. Both are drawn now.
So were the two in bold: it hardly ever drew a query in which a part of a group matters. The seeds from 1,000,000 on also draw the two shapes of `CutGroups`, and earlier seeds still name the cases that they did.
With either defect planted again, 2 of the 120 queries of seed 1,000,000 failed: by wrong answers for the first, and by `REMAINDER_BY_ZERO` for the second. Without a defect all 120 passed.

## Against the first estimate

The fuzzers used to hold only a finished query, and only against its last figure. `EstimateWatch` now holds every query, failed ones too, against the first figure that it was told.
No row may have moved by then, no later figure may be higher, and all the rows that move must stay within 1.5 times it and the bound for after the joins. An action of several SQL executions,
such as a pivot that looks for its values, is allowed one first figure for each. In local mode, a bound that `explain` gives for an unreduced query is held against the rows too.

## NULLs and empty inputs

The grammars above missed the wrong answers in [docs/reference/spark-fixes.md](../../docs/reference/spark-fixes.md) that concern NULLs, totals and set operations, because they never draw those
forms. `NullLogicGrammar` draws them over tables of at most six rows, and DuckDB alone judges: `fuzzing/queries nulls`, with `stock` for a Spark without our code.

| Engine | Seeds | Wrong answers |
|---|---|---|
| Stock Spark | 0 to 399 | 28: 23 in queries with grouping sets, and 5 more with IN |
| Stock Spark | 1,000,000 to 1,000,199 | 27: 11 joins under NOT, 10 EXCEPTs, 5 correlated LIMITs, 1 subquery beside a top-N |
| Ours | 0 to about 2,300, stopped by hand | None. Seed 1226 fails with "key not found" where stock Spark is right; at seed 168 stock Spark has no right answer either |
| Ours | 1,000,000 to 1,000,399 | None |

Spark refuses about 4% of the wide grammar's queries, mostly for an aggregate in ORDER BY.

- The wide grammar alone found little but the first two kinds in 1,200 seeds. The seeds from 1,000,000 on therefore draw four narrow forms.
- The seeds from 2,000,000 on draw array indexes, those from 3,000,000 interval frames, those from 4,000,000 nested correlations, and those from 5,000,000 collations. `NullLogicFuzzerTest` requires stock Spark to be wrong on all but the correlations.
- For collations DuckDB gets plain text, and `lower` wherever names are compared.
- With one rule taken out of the extension, the first 40 seeds of its kind gave 7 wrong answers without `NullableElements`, 3 without `RestartRangeFrames`, and 3 without `KeepEqualKeysTogether`.
- At first a query was judged only if DuckDB gave one answer with and without its optimiser. That hid all 11 joins under NOT, on which its two answers differ. It now runs without its optimiser.
- One query among the seeds 400 to 1,199 kept stock Spark's optimiser busy for minutes. Queries of over 1,000 characters are now skipped, but a run has no time limit.
