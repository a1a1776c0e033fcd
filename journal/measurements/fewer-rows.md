# Fewer rows: what each means saves

**The problem.** On the 13 reference queries at 6 million transfers, the textbook cube ships 14,754 million rows to 2,000 workers.
Spark's pairwise plans ship 1,056 million. One round is no gain if it costs fourteen times the traffic.

## The means

All four are parts of one routing. `GridPlanner` gives each candidate `GridScheme` its best shares and keeps the cheapest, so none is a rule
that must fire.

**Folding groups points by the tiles that they need.** If a ring's variables are hashed alike, the points (1,2,3), (2,3,1) and
(3,1,2) of the triangle's grid read the same three tiles, and one cell can serve all three. `FoldSymmetry` only guesses which variables
look alike, by colour refinement. `GridScheme` then lists the points, and groups those whose `TileSet`s are really equal. So no
automorphism has to be proved, and a symmetry that is only apparent costs nothing. The list is limited to 70,000 points.

A point that repeats a bucket needs fewer tiles, and on a small grid those are many: of the 24 cells of a 4-ring with three buckets,
six have one or two tiles where the others have up to four. That, and no skew, was why 03's busiest cell had 1.32 times the mean at
250 workers. `FoldedCell` now puts light cells together, which frees workers for one more band: 1.15 times the mean, and 3% fewer rows in
the busiest cell, for 6% more in all.

**Bands come from the closure of the bounds.** `ImpliedBounds` chains conditions: from t3 <= t2 and t2 <= t1 + 7, that t3 <= t1 + 7. An
atom that confines one measure from both sides goes only to the bands that its interval reaches. A band dimension thus divides
*every* such atom, where a key dimension copies each atom that lacks the key. That is why long rings gain most. `BandSelector` takes
two measures at most, and not two that go together, which would fill only their grid's diagonal.

**Pruning is a cascade.** Atoms with few keys pass a Bloom filter to their neighbours, which then have few keys to pass on.
`PredicateTransfer` forecasts the waves from the first pass. An atom is in one wave at most, which is its second pass. A filter has to reach
every worker, so it may pay at 250 workers and not at 2,000.

**Skew handling** saves no rows, but evens them out: see [skew.md](../decisions/skew.md).

## Alone and together

`bench/run means --workers 2000`, and `250`, at commit `e62a6c7`; the seconds are from `5c300c5`, on 8 cores of a quiet machine. Millions of rows, summed over
the 13 queries. "Charged" is the busiest cell's rows times the workers, which counts copies, skew and idle workers at once.

| Means | Shuffled, 2,000 | Charged, 2,000 | Seconds | Shuffled, 250 | Charged, 250 | Seconds |
|---|--:|--:|--:|--:|--:|--:|
| Textbook | 14,754 | | | 3,621 | | |
| None of the four | 4,143 | 5,586 | | 1,267 | 1,508 | |
| Only folding | 1,953 | 3,283 | | 533 | 886 | |
| Only bands | 2,035 | 3,117 | | 762 | 942 | |
| Only pruning | 3,879 | 5,043 | | 1,168 | 1,366 | |
| Only skew handling | 4,143 | 4,208 | | 1,267 | 1,312 | |
| All but folding | 1,909 | 1,940 | | 708 | 735 | 37.7 |
| All but bands | 1,689 | 2,067 | | 434 | 657 | 70.9 |
| All but pruning | 1,129 | 1,280 | 73.7 | 421 | 482 | 43.0 |
| All but skew handling | 1,002 | 1,777 | 70.1 | 367 | 503 | 43.3 |
| **All** | **1,002** | **1,147** | 71.2 | **367** | **424** | 42.6 |

Lines with seconds were run once, all cells on those 8 cores, and every answer matched DuckDB. The rows are `explain`'s counts; the
ledgers of the line "All" agree with them.

| Shuffled, 2,000 workers | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | 11 | 12 | 13 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Textbook | 228 | 228 | 340 | 499 | 371 | 64 | 309 | 7 | 235 | 12 | 1,068 | 41 | 11,352 |
| None of the four | 228 | 228 | 340 | 499 | 371 | 64 | 308 | 7 | 235 | 12 | 54 | 20 | 1,776 |
| Only folding | 108 | 108 | 153 | 200 | 200 | 50 | 308 | 7 | 118 | 12 | 54 | 20 | 614 |
| Only bands | 228 | 101 | 214 | 499 | 371 | 64 | 153 | 7 | 235 | 12 | 54 | 20 | 76 |
| Only pruning | 228 | 228 | 340 | 499 | 371 | 64 | 98 | 7 | 235 | 12 | 0 | 20 | 1,776 |
| All | 108 | 59 | 120 | 200 | 200 | 50 | 81 | 7 | 118 | 12 | 0.1 | 20 | 26 |

## What the figures say

- **"None" is already far below the textbook,** on 11, 12 and 13. Filters derived through equalities and bounds have no switch, so
  they are in every line.
- **The means overlap.** Bands alone save 2,108 million rows at 2,000 workers, but only 687 million beside the others, since folding
  helps the ring of eight too. They still nearly halve the charged rows.
- **Folding halves the rows and saves no time on one machine.** It cost 13% there (one run). The cells' search is the same, and no
  network is crossed. Its gain is for a cluster.
- **Bands save time as well:** 40% at 250 workers.
- **Pruning and skew handling cost no time that one run can show.** On 8 cores the busiest of 2,000 cells does not matter; on 2,000
  machines it is the query's time, and without skew handling 08's is 34 times the mean.
- **At 2,000 separate machines we only draw level with the pairwise plans' rows** (1,002 against 1,056 million). With a cell for each
  of 250 eight-core machines we ship a third.

Key filters are charged once for every worker, and pay in each query that uses them (at `5c300c5`; the figures with filters are
the same now, to a megabyte):

| Megabytes | Survey with filters | without | Shuffled with filters | without | Saved in all |
|---|--:|--:|--:|--:|--:|
| 07 at 2,000 | 290 | 7 | 839 | 2,047 | 925 |
| 11 at 2,000 | 41 | 9 | 12 | 950 | 906 |
| 07 at 250 | 37 | 1 | 228 | 664 | 400 |
| 11 at 250 | 6 | 2 | 3 | 345 | 338 |
| 12 at 250 | 35 | 2 | 50 | 178 | 95 |

At 2,000 workers the planner leaves 12 unpruned: eight times its 33 MB of filters would be about all that there is to save.

## Not built

Before the shuffle, equal rows travel once with a count, and only those of a plain scan that is not shared. Sums are added up inside
the join and not before it. The reference queries seem to offer little: the four that sum an amount join on both ends of a transfer,
or test its time, so few rows would merge.
