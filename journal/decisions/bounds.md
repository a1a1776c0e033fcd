# Bounds, however they are spelled

A bound used to lie between two plain columns, came from a single comparison, and had a window to search only if both were the order
column. Of the five ways in which the layered night writes "soon after", and the five in which it writes "about as much", several lost a
side or both, and hardly any had a window, since a hop's `sent_at` is compared with the `received_at` of the one before. We knew that from
reading the code, and took no figures before the change.

## What a measure is

A linear form's terms may now be a `coalesce`, `least`, `greatest` or `CASE`, and a side may be a sum of one atom's terms. The core
computes such a `Formula` from packed columns, with a loop for each operation and NaN for NULL.

| Option, all only reasoned | |
|---|---|
| Store each computed measure as a column of the layout | Cheapest to test, but a query that spells it differently gets nothing, and the layout grows with the night |
| Call Spark's generated code | Any expression would do, but rows would have to be unpacked, and it can raise errors on rows that the query guards |
| **A formula of sums and choices, in doubles** | Covers what has a linear form, which is all that a bound can use. Its error is worked out from the table's extremes, and added to the offset |

NULLs are the danger. `coalesce(try_add(x, y), z)` is `z` after an overflow, where a formula would have a sum. So an option that Spark can
make null by itself is allowed only where one value too many loosens the bound. The change also made a wrong answer possible elsewhere: the
second of two keys is tested as a pair of bounds, which drops the NULLs that `<=>` joins. Reading found that, and no test did. It has one now.

## OR

`s >= 0.9 * r OR r - s < 10` has two slopes. We meant to take the looser line for each row. But one line with the mean slope, and their
difference as its slack, holds for either sign, and for positive values gives a band at most twice as wide. It is an ordinary bound, so it also
serves chains, covering queries and the grid. The line for each row remains for slopes that lie far apart, and for different columns.

## Windows in nearly sorted rows

A measure's running maximum and its remaining minimum both ascend, so they can be searched whatever the order is. Which measure follows the
order column is observed in the first 200 pairs of rows, and nothing relies on it. With the old and the new search taking batches at random in
one run of 70 varied queries, a row took 29.6 and 29.5 ns, and with cycle masks, which were 3% of that time, 39 and 46 ns. Two pairs of separate runs had
made the new code look 8% and 16% slower. The machine was heavily overloaded, and we trust the mixed run more.

## Lags

`h3.sent_at < h1.sent_at + 2 days` cannot be tested by neighbours, and forms no chain with `h2.sent_at > h1.received_at`. The layout now
records how far each column lies from the order column in the same row, and `OrderDistances` finds shortest paths with that. At scale 24:

| Rows left, and passes | Without lags | With |
|---|---|---|
| Chain of 4 within 2 days of its first hop, with no bound on amounts | 1,009,849 in 11 | 120,707 in 11 |
| The same as a ring | 4,499 in 17 | 4,363 in 11 |
| Chain of 4 within 8 days, with amounts | 274,141 in 9 | 265,010 in 9 |
| The same as a ring | 23,973 in 19 | 24,628 in 15 |

We had guessed at ten times fewer rows throughout. Amounts and cycle masks already do most of that work, and the CPU time did not fall measurably.

## Filters on times

`year(t) = 2026` and `date_trunc('month', t) = ...` are turned into ranges by bisection with Spark's own evaluation, and `month(t) IN (3, 4)` by
trying each day that the other filters allow. So no calendar is written twice. Within three days of a change of the zone's offset, local time may
run backwards, and there the range is widened and the filter stays.

## What it gives

Rows left for each row of the answer, at scale 24. The answers are grouped by origin, so about four are needed.

| Spelling | Ring of 4 | Chain of 4 |
|---|---|---|
| Plain gaps and shares | 4.2 | 4.6 |
| Times with `coalesce` | 4.2 | 4.5 |
| Times with OR and a cast to a date | 4.2 | 4.6 |
| Times against the first hop | 4.3 | 4.5 |
| Amounts with `abs`, `coalesce` or OR | 4.2 | 4.5 to 4.6 |
| Amounts net of a fee | 4.1 | 4.5 |

## What is left

- A sum of several columns is no measure in the grid or in a cell, where it is tested as a condition.
- A reduction does not chain bounds through a double or a divisor, unless they are lags.
- Lags are unknown if the order column is NULL in a row in which the other column is not.
- `date_format`, products of columns, and `<>` give no bound and no range.
