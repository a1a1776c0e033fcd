# Batches, the order of the loops, and sums

## The problem

At 60 million transfers the join was 58% of the 13 queries' time, and a night on one-core machines was bound by it. Profiles of
`289fe43` showed three things.

- Lookups were batched only within one scan. Inner scans have a row or two, so nearly every step waited for its own cache miss.
- With 64 cells, building indexes was about half of 02's samples. The scatter into partitions alone was 20%.
- 08 sent each of its tuples through Spark's aggregate, where a sum of `DECIMAL(12, 2)` no longer fits a word.

## What was built

**Every loop extends a batch of partial tuples** (`0d9eaf5`). A tuple is a range of each atom's index, so intersecting, scanning and
counting all have one form. A batch copies a range from its outer batch only when asked for it. Lookups and binary searches take
their steps in lockstep, without branches, and a column is gathered for a whole batch when the host first reads it.

**An index is dealt out within the cache** and copied in runs. First keys are grouped by hashing, and a run of up to 8 rows is not
sorted by its measure at all. An atom that is seldom read keeps only its keys. In a self-join the first atom borrows another's index.

**The order is a beam search** over priced walks. The greedy choice always intersected where two atoms could, so 02 intersected for
every edge before it looked at an amount. A scan within bounds may now take an intersection's place if it is forecast to be 1.5
times cheaper, and a lookup waits while the loops before it shrink the tuples. This gives up the worst case's guarantee for such
steps: if a hub's rows all lie within each other's bounds, the forecast is too low. Without bounds the join still intersects.
The size of a join comes from the covariance of two tallies, which sees that busy payees are busy payers. The planner prices each
grid by the same walks.

**Slices go by key, and heavy keys by row** (`b746adf`). Before, one heavy value made all rows go by their own hash, and lose their
locality. And a key counted as even if the first atom had no heavy value of it, whatever the atoms after it had.

**Counts and sums are added up in the join** (`050190a`), in a table that fits the cache, by the bytes of the grouping columns.
Spark aggregates what comes out, so collations, filters, `DISTINCT` and overflow stay its business. A partial sum never has more
than 18 digits: a group that would outgrow them is simply begun again.

## Figures

`./hypercube query bench/queries/N.sql --repeat 3 --json` at 60 million transfers, embedded, on a quiet 32-core machine; the third
run, once each. Only the row counts were compared. Core-seconds are the sum of `cell_millis`, and include waiting for an index.

| | Seconds, `289fe43` | `3cf4b6f` | Core-seconds, `289fe43` | `3cf4b6f` |
|---|--:|--:|--:|--:|
| 01 triangle | 2.97 | 3.12 | 66 | 61 |
| 02 triangle in order | 3.92 | 2.88 | 73 | 49 |
| 04 ring of five | 6.16 | 2.38 | 41 | 32 |
| 08 payee star | 12.38 | 2.89 | 316 | 52 |
| 02 with `--workers 64` | 9.21 | 8.95 | 235 | 232 |

04 now keeps 22 cores busy, where it kept 8; we did not isolate which change did that. All 13 took 30.8 s. On a second machine
of the same kind the new triangle took 2.05 s and 41 core-seconds, so machines differ by more than some of these gains.

On 8 cores of a machine that other work kept overloaded, core-seconds went from 174 to 44 for 05, from 26 to 17 for 06, from 47 to
36 for 10, and with `--workers 64` from 86 to 67 for 02 and from 108 to 92 for 09. Those are single runs, and show only the direction.

## Wrong guesses

- We expected batches to make banded rings several times cheaper. They gave a third at best. Afterwards the profile is flat: on
  one core, a row of 02 costs about 135 ns in its three indexes and 80 ns in the loops, and no method has a tenth of that.
- With 32 cells at once in one JVM, 02 gained nothing. Collections paused it for 4.8 s in two runs. Probably a heap of 29 GB copies
  arrays of a few megabytes that a small executor's heap would leave in place, but that was not confirmed.
- Screening a batch's intersections without branches (`3cf4b6f`) was to halve the sparse triangle. Its loops went from 99 to 83 ns
  a row, and the dense one's from 155 to 163, which is within the noise. We kept it, since a cluster's tiles are sparse.
- Batches of 256 in place of 1,024 made no difference that we could measure.

## Next

- 04 spends half of its loops on the cache misses of each path of three edges. Meeting in the middle would avoid them in one
  cell, but on paper gains nothing in a grid, where the paths from the other side are repeated too.
- A closing atom that nearly every lookup misses could do with a filter in place of an index.
- `TrieIndex.rowBytes` does not know that an index is borrowed, so a triangle gets a finer grid than its memory needs.
- A fifth of 08's samples are Spark's cast of a timestamp to a date, confirming a condition that its bound had nearly decided.
- Averages, sums of expressions and floating sums still see every tuple.
