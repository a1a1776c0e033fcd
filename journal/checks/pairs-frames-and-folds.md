# A check of vector statements, busy keys, sliding frames and packed folds

Every statement over the store had just been given [a night's operators](../decisions/pairs-and-frames.md), and folds had been [packed](../decisions/rounding-a-fold.md#packing-a-finer-fold).
One embedded store ran each statement twice: as it comes, and with `spark.hypercube.enabled` and `spark.hypercube.vector` off. Rings were compared with a search by brute force instead.
The tables had 250 to 14,000 rows, with a busy key, NULLs, NaN, infinities, -0.0, denormals, the ends of BIGINT, wide decimals and nested types.

| Tried | Result |
|---|---|
| 40 `DELETE`s, `UPDATE`s, `MERGE`s and `INSERT`s, with and without broadcasts | The same tables afterwards, and a refusal in the same cases |
| 68 queries: orders, limits, collations, zones, errors. 13 of them also by a second `collect`, an iterator, an RDD, `tail`, `randomSplit`, a cache and a checkpoint | The same |
| 204 random joins of every type, by ratios, differences and wide or inverted ranges | The same rows. Three differ in an error, see below |
| 7 joins long enough for idle cores, one of them spilled | The same |
| 74 windows, with counted sets, percentiles and doubles | Counts and percentiles are the same, but for the sign of a zero. For doubles see below |
| 26 searches for rings of 5 to 9 through some accounts, with every mix of time, window and tolerance | The same rings, starting at the same hop |
| 7 rings of three to five on 14, 20, 32, 41 and 242 workers, with a heavy key, bands and side tables | The same. Rows and the busiest worker's rows were exactly the estimate |
| 31 statements beside their first estimate, kept broadcast sides among them | All that have a join stayed within it, but for the one row of a result |

## What broke

**`input_file_name()` was empty above a join.** The operator that called it stayed Spark's, but the join below it did not. A pipeline gathers 1,024 rows before it gives one, and by then the task has left their file.
It showed only where the join's input came as rows, since a batch of Parquet lies within one file. The rest of such a stage now stays Spark's too.

**A join by an edit distance never used idle cores.** A test of cancelling waited a minute for the other threads, and none came. Our own fix of `levenshtein` wraps its arguments in a static call, and Spark marks each of those as having state.
That state is copied with the call, so it is no obstacle now. A call on a shared object, such as `parse_url`'s, still is one.
Left, anti and full joins that had spread were then cancelled. Every thread had stopped within a second, and the count of busy cores was back at 0.

**More than the last digits can change in a long frame of doubles.** In frames of 1,101 rows:

| Values | Ours | Spark's | Exact |
|---|--:|--:|--:|
| The sum of ones, among which 1e17 and -1e17 come in pairs | 1,091 | 1,085 | 1,095 |
| The same with 1.7e308 | 1,075 | 93 | 1,095 |
| The sum of 1e308, -1e308, -1e308, 1e308 and so on | -1e308 | -Infinity | -1e308 |
| The variance of 1e15 plus 0 to 7 | 5.276 | 5.228 | 5.235 |
| The variance of 1e9 plus 0 to 0.99 | 0.084260193 | 0.084260200 | 0.084260193 |
| A variance that overflows | NaN | Infinity | |

Neither order is always the nearer one, so the documents were mended and not the code.

**Errors follow the pairs that are tested.** Two joins gave their rows where Spark failed on a pair that a bound rules out. One `EXISTS` failed where Spark had met a partner before the zero divisor. Nights did so already, and the changelog now says it of single statements.

**`RoundingTest` had become looser than it needed to be.** It allowed a third more rows at every count just below a share, also at the two where the plan had not changed. It now holds each count to its figure, and a packing must lighten the busiest worker.

## Not tried

A real cluster, a lost executor, DuckDB as a second judge, and any timing.
