# Expressions as kernels over words

**The problem.** Spark's generated code makes objects for every decimal, date and string of every row. In the prototype of the vector operators, falling back on it
took 31 to 59% of the time. But "Spark's own expressions decide every answer" had kept us safe, and kernels give that up.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides errors? | A kernel declines the batch, and Spark's code does the whole expression again. So a kernel may compute too much, as the right side of `NULL + 1/0`, but never too little | Kernels that raise errors or wrap around would need three modes each, and Spark's messages |
| CASE, AND, OR, coalesce | Each part sees only the rows that reach it | Computing every branch would decline most batches of a guarded division, which is the commonest CASE |
| Decimals beyond 64 bits | Words whatever the type. A mark, `Long.MIN_VALUE`, sends single rows to `BigDecimal`. That way is right for the value `Long.MIN_VALUE` too, so the mark cannot miscount as the prototype's did | Declining the batch: a ratio of two DECIMAL(14, 2) has 17 places, so any ratio above 92 would do it |
| Strings beyond ASCII | Only those rows go to Spark's code, for that one call | Declining the batch for one accented name; or matching Spark's treatment of bytes that are not UTF-8 |
| A column's entries | An entry is computed when a row first has it | Computing all ahead, as `EntryVerdicts` does, raises errors for codes that no row has |
| Time zones | The offset is remembered for each day, and `java.time` is asked within two days of a change | A table of changes covers only some years |

Only the chosen designs were built. The reasons against the others are reasoning, not measurements.

## Speed

`KernelBenchmark` in Spark's tests: nanoseconds of the thread's CPU time a row, medians of five turns, over 131,072 rows of random values. The machine's 32 cores had
a load of about 100, so every figure is high. Spark's code is an `UnsafeProjection` over 4,096 rows that stay in the cache. About 15 to 20 ns of it is the call and the writing
of a row, which whole-stage code would not pay. The last column is the cost of merely decoding the expression's columns from the shard.

| Expression | Spark's code | First kernels, from words | Kernels, from words | From a shard | Decoding alone |
|---|--:|--:|--:|--:|--:|
| `sent >= 100` | 28.3 | 2.9 | 2.9 | 5.4 | 5.0 |
| `sent >= 100 AND sent < 5000 AND a < b AND status = 'settled'` | 36.9 | 13.3 | 14.3 | 13.3 | 24.6 |
| `a < b OR x > 900` | 26.9 | 14.8 | 14.9 | 25.6 | 14.1 |
| `status NOT IN ('failed', 'reversed')` | 36.3 | 22.5 | 25.3 | 7.1 | 11.7 |
| `a + b` | 23.1 | 2.3 | 2.3 | 11.0 | 9.5 |
| `x * x + 1` | 18.2 | 4.5 | 4.8 | 9.6 | 5.1 |
| `sent + coalesce(fee, 0)` | 45.4 | 13.4 | 10.5 | 21.3 | 16.5 |
| `round(sent * rate, 2)` | 190.9 | 16.2 | 14.5 | 23.0 | 9.8 |
| `abs(sent - received) <= received * 0.11` | 230.6 | 24.0 | 23.8 | 30.3 | 9.5 |
| `sent / received` | 717.2 | 86.2 | 66.9 | 76.5 | 9.5 |
| `rate / sent` | 685.9 | 171.2 | 130.5 | 140.8 | 9.6 |
| `CASE WHEN sent < 10 THEN 0 WHEN sent < 1000 THEN sent ELSE received END` | 64.3 | 22.9 | 23.5 | 26.1 | 9.7 |
| `CASE WHEN a < b THEN 'small' ELSE 'large' END` | 53.8 | 16.1 | 16.8 | 27.2 | 9.7 |
| `least(a, b)` | 29.6 | 15.6 | 2.6 | 11.5 | 9.7 |
| `round(x, 2)` | 457.6 | 4.0 | 4.5 | 10.0 | 5.2 |
| `month(local)` | 114.7 | 7.4 | 8.9 | 13.1 | 5.1 |
| `date_trunc('day', at)` | 263.1 | 28.9 | 30.6 | 34.6 | 5.1 |
| `local + INTERVAL 63 HOUR` | 212.1 | 2.4 | 2.6 | 7.4 | 5.2 |
| `wallet LIKE '%12_4%'` | 471.6 | 80.8 | 69.2 | 91.1 | 20.4 |
| `lower(wallet)` | 110.7 | 58.9 | 6.6 | 26.0 | 20.5 |
| `substring(wallet, 8, 3)` | 161.7 | 27.4 | 10.3 | 28.9 | 19.2 |
| `status \|\| ':' \|\| a` | 216.3 | 81.2 | 79.7 | 92.3 | 16.2 |
| `regexp_replace(status, 'e+', '')` | 616.2 | 57.6 | 54.6 | 8.0 | 10.9 |
| `reverse(wallet)` | 369.0 | 465.3 | 477.0 | 479.6 | 19.5 |

**The roofline.** A step reads its arguments and writes 8 fresh bytes a row. `a + b` does nothing else, and its 2.3 ns for 24 bytes are 10 GB/s, which we take for one core's share of
the memory here; we did not measure that apart. Comparisons with a constant, integer and double arithmetic, `least` and adding an interval are at that cost for each step.
Decimal steps take two to three times as much, and CASE and OR about twice. A quotient beyond a word, LIKE and concatenation are far from it, and decoding a column costs two steps.
Going below would take reused buffers or fused loops, and batches could then no longer be kept by whoever gets them.

A call without a kernel whose inputs never repeat is 20 to 30% slower than in Spark, since its values are converted twice.

| Change | Gain |
|---|---|
| `least` blends words, in place of going through CASE | 15.6 to 2.6 |
| A dense heap is tested for ASCII, and changed, eight bytes at a time | `lower` 59 to 6.6; `substring` 27 to 10 |
| A quotient's low word by long division, and its high word from the estimate | `rate / sent` 171 to 131. Less than hoped: each such row still makes a `BigInteger` |
| `coalesce` copies its first argument whole; decimals check only their results | 13.4 to 10.5, together |
| Decoding codes in a loop that reads no field | 4.8 to 4.3, which is within the noise. Withdrawn |
| A filter that decodes all its codes first, and then compares them | Worse, 5.4 to 7.5. Withdrawn |

Our first figures for Spark's code were 20 to 30 ns too high, because it read all its rows from memory.

## How much has kernels

`KernelCoverage` counts the expressions in optimised plans, a conjunct as one, leaving out columns, constants and a column's `IS NOT NULL`. It does not say that their operators are ours.

| Queries | Expressions | Wholly kernels at first | Now |
|---|--:|--:|--:|
| Layered, 200 of seed 1 | 8,534 | 8,534 | 8,534 |
| Marketplace, seed 1 | 975 | 970 | 975 |
| TPC-H | 176 | 176 | 176 |
| TPC-DS | 2,531 | 2,511 | 2,516 |

We had seen the names of the two nights' functions before writing the kernels. Afterwards we added `IN` a list of columns, and a field of a merged scalar subquery, which then counts as a constant.
What remains in TPC-DS is the `named_struct` that such a subquery makes for its one row.

## Checking

`KernelFuzzTest` runs each template of kernel-calls.txt, and nested mixtures of them, on 400 rows of extremes, under seven zones, with ANSI mode on and off. It runs the kernels
with nothing to fall back on, a row at a time and then in batches, since one extreme would otherwise send every batch to Spark's code and test nothing.
Seeds 0 to 30 have passed, those from 3 on before the fixed pairs below were added. It found no fault in a kernel, and three in Spark: see bug-long-decimals-rounded.md.

We planted 43 faults in a copy of the kernels, one at a time: a missing check for overflow, a tie rounded the other way, a lost offset in a repeated hour, and so on. The three default seeds found 42.
They missed an integer rounded twice on its way to a float. Adding such integers changed the random stream, and three others then got through: `Long.MIN_VALUE div -1`, `bround` of an even
tie, and a decimal one beyond its type. So chance alone was too thin. With fixed pairs of edge values, and calls that meet them, all 43 are found.
