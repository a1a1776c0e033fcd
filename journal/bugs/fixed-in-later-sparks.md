# Wrong answers that later releases of Spark have fixed

**Found by.** One pass through the fixes that Spark 4.2 and 4.3 have and 4.1.4 lacks. We cannot take those releases, since Iceberg runs only on 4.1.
`--pairwise` shared all of these answers.

**How we looked.** Spark's git history was not at hand, and neither were the sources of Catalyst 4.3.0. The list comes from:

- the sources of Catalyst and of `spark-sql` in 4.1.4, 4.2.0 and 4.2.1: the optimiser's changes line by line, and the rest mostly by their new comments;
- the names of the tests, and the golden results, that are new in the test jar of `spark-sql` 4.3.0;
- the settings, and the names of methods, that are new in the classes of Catalyst 4.3.0.

We wrote about a hundred queries for those, and ran each on 4.1.4 with our extensions and on stock 4.3.0. A fix that was merged after 4.3.0, that
changed only a method's body in Catalyst 4.3.0, or that lies in Spark's core or in Spark Connect may have been missed. Numbers are those of Spark's tracker.

## Wrong here, and fixed

| Case | 4.1.4 gave | Right | Fix |
|---|---|---|---|
| `NATURAL JOIN` of `ID` with `id` | 4 rows | 2 | `MatchNaturalJoinColumns` |
| A filter inferred from a collated equality (57727) | No row | 1 | `HideMisleadingEqualities` |
| A cache whose empty partition is filled twice (57547) | No rows | 5 | `HideRowCountOfCache` |
| An estimate taken for a stage's upper bound (57956) | 29 rows under `LIMIT 7` | 7 | Two adaptive rules are off. `HideRowCountOfOffset` had mended the OFFSET alone, and is gone |
| A window partition of 2^32 + 5 rows | 5 rows, going by its source. Our one run was stopped unfinished after 15 minutes | An error | `LimitWindowPartitions` |
| Merged subqueries over a malformed CSV (59107) | A sum of 4 | 6 | `KeepTextSubqueriesApart` |
| `-0.0 NOT IN (SELECT 0.0)` (36082) | True | False | `NormaliseKeysOfNotIn` |
| Nested lambdas that capture different variables (60508) | The first one's value twice | Each its own | `KeepCapturedVariablesApart` |
| `aggregate` whose lambda adds a NULL | `[0]` | `[NULL]` | `NullableAccumulator` |
| `count(DISTINCT m)` of one map in two orders | 2 | 1 | `MendAggregates` |
| `collect_set` of NaNs, or of nested zeros (57298) | Duplicates | None | `MendAggregates` |
| `mode` of 0.0 and -0.0 (57329) | 1.0 | 0.0 | `MendAggregates` |
| `approx_top_k` under `UNICODE_CI` (58069, 58096) | Sort keys | The values | Refused by `MendAggregates` |
| `from_json` pruned to `_corrupt_record`, or under `FAILFAST` (58707, 58373) | NULL; no error | The record; an error | The JSON optimisation is off |
| `array_join` with a nullable replacement | NULL | The text | `MendScalarFunctions` |
| `array(id, id)[5]` | 0 | An error | The same |
| `ceil(1e30)` | 2^63 - 1 | An error | The same. We also fail on NaN, for which 4.3.0 still gives 0 |
| `slice(a, 2, 2147483647)` of a constant | Empty | The tail | The same |
| `overlay` near 2^31 | `aXabc` | `aX` | The same |
| `element_at` and `array_insert` at -2^31 | A crash of the JVM | NULL or an error | The same |
| `asinh(-1e9)` | `-Infinity` | -21.4164 | The same |
| `mask` beyond the basic plane | Unmasked, or two masks | One mask | The same |
| `parse_json` of half a surrogate pair (56654) | `?` | An error | The same |
| Those scalar functions inside `VALUES` | As above | As above | `MendValuesLists`, and the parser no longer computes such lists |

## Different in 4.3.0, and left

| Case | Here | Why it is left |
|---|---|---|
| `percentile` (57982) | Falls by one binary digit in 2 of 198 groups near 1e18 | Rounding |
| `acosh` near 1 | Differs in the 11th digit | Rounding |

[Variances beyond 1e154](variance-overflows-to-nan.md) and [`reverse` of a BINARY](binary-reversed-as-text.md) were left at first, and are mended now.

One more is wrong in 4.3.0 too: `a = b AND CAST(a AS STRING) = '0.0'` loses the row `(0.0, -0.0)`. Hiding the equalities of doubles, as we hide
collated ones, would cost every join on amounts its inferred filters. So they are hidden only in a query that has a function which can tell
the zeros apart. `timestamp_seconds(1e18)` saturates in both releases, and now fails here.

## An error here, and an answer in 4.3.0

| Mended | Cause | Fix |
|---|---|---|
| `corr` of a constant (58213), also as a window function | Its formula divides by zero | `GuardedMoments` gives NULL |
| `EXISTS` whose correlation folds to true or false | Spark counts on a join condition | `GiveExistsACondition` |
| `nullif` and `BETWEEN` of a collated column and a literal | The reference to their first operand has no more weight than the literal | `CollatedOperand`. The operand may now be computed twice |
| `listagg(DISTINCT)` of sorted numbers (55501) | The value is cast to text, and so differs from its sort key | `PlainListAgg`, for types whose text is equal just if the value is |

`ValidQueriesTest` has their tests. No cost was measured.

These still fail: a window function compared with text under a collation; `listagg(DISTINCT)` of sorted doubles or timestamps; `raise_error` pushed below a join; `theta_intersection_agg` of NULLs (59975);
`hll_union_agg` of an empty sketch; `approx_top_k_combine` of empty or widened sketches (58095, 58164). So did an `UNPIVOT` of several columns of different types, though two later tries at one gave their answers.

## The same here and in 4.3.0

Constants propagated under a collation; `NOT IN` under a collation, and beside an anti join on one broadcast; common subexpressions under AND and IF (58211, 59579);
`mode` of BINARY; `from_csv` pruned; `format_number`; the type of `nullif`; `NATURAL JOIN` with a repeated column; a recursion that selects one column twice;
an outer `t.*`; aliases under `explode` (48091); a nested WITH under a union (56921); NULL accumulators of `aggregate`; `width_bucket`; `coalesce`; map look-ups of -0.0 and NaN;
`date_trunc`; `avg` of widened decimals. Spark 4.1.4 itself mends `regexp_instr` and the zeros of the array set functions.

## Not tried

| Fix | Why |
|---|---|
| Storage-partitioned joins | Our tables report no partitioning |
| A union's partitioning and code generation, filters of merged subplans, joins pushed through unions | Off here, or new in 4.2 |
| Random filters pushed into a source (58207); options on each reference to a table (58330) | Our tables leave every filter to Spark, and are not V1 tables |
| Skipping pages of two Parquet encodings (59828, 59831) | The first is an error by its source, and the second a new encoding |
| `observe` counts a task that ran twice | It changes metrics, not rows |
| Streaming, JDBC, Hive, writes, geometry, TIME | Outside this pass |

The NULL of `IN` (58481), `PIVOT`, the totals of `ROLLUP`, a correlated `LIMIT` and `NOT` in a join (58384) have entries of their own.

## Choices

- Turning `SimplifyExtractValueOps` or constraint propagation off would have cost ordinary queries their pruning of structs or their inferred filters. Neither was timed.
  The two rules that we wrote touch only indexes that cannot give NULL, and collated equalities.
- A logical barrier above a cache cannot hide its count, because adaptive execution asks the physical scan.
- A wrong guess: we marked `array_join`'s delimiter as nullable, and Spark folded the mark away with the constant. It must be opaque as well.

**Test.** `FixedInLaterSparksTest`, which also asserts that stock Spark is wrong, except where it would crash or need four billion rows.
We also ran, once, 1,418 statements of Spark's own SQL files with the extensions and without. That found `reduce` renamed to `aggregate`, which is mended.

**Cost.** Reading one of six fields from a million JSON records took 1.97, 1.90 and 1.92 s with the JSON optimisation, and 2.53, 2.43 and 2.44 s without, in turn on two cores.
Nothing else was timed. The recorded plans of the reference queries are unchanged.
