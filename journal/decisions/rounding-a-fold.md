# Rounding a fold

## The problem

On 247 workers the triangle got 176 cells, although on 250 it got 249. So a few lost machines left 71 workers idle.

A fold with the share *s* has (*s*³ − *s*)/3 full cells, and *s* light ones whose point repeats one bucket. Light cells were packed three to a
worker only where that saved 5% of the cells. We had guessed that a smaller saving changes nothing, but it decides whether the next share fits.

## What was done

The search now also tries the next share with all light cells packed. It keeps the loose form where that fits, so no plan changes unless it gains.
The figures are the planner's, for 6 billion rows and every count of workers from 32 to 2,000. No run was timed.

| | Before | After |
|---|--:|--:|
| Cells on 247 workers | 176 | 243 |
| The busiest of them, million rows | 281 | 222 |
| Counts whose busiest worker has fewer rows than before; more | | 96; none |
| Counts that leave over 5% of the workers, and over two, idle | 1,504 | 1,408 |

**So most counts still leave workers idle.** The worst is 41 workers, with 22 cells. From one share to the next the cells grow by (1 + 1/*s*)³.

## Designs for the rest, worked out on paper and not built

| Design | Outcome |
|---|---|
| One more bucket of half the weight, whose cells are merged in pairs | A merged cell has 3.5 tiles of rows where others have 3. From a share of 7 on, that is more than the busiest has today |
| Idle workers take slivers of the others' cells | A sliver of one variable needs a whole tile of the opposite atom, so a helper gets far more rows than work |
| Fold at a small share *m*, and cut each folded cell again by unfolded shares such as 1×1×2, 1×2×2 or 2×2×3 | Gives many more sizes, *m*³/3 times 2, 4, 12 and so on. These shapes cost 6%, 5% and 2% more rows than a cube of the same volume |

The third is the one to build. Its tiles are those of a finer fold, and joined point by point they would be visited 1.3 to 2.6 times as often.
So a region must first be able to index a set of tiles as one, where today it takes only consecutive ones.

A fourth design needs the same, and reaches every count of workers. The cells (*x*, *y*, *z*) that differ only in *x* share the tile (*y*, *z*), so such a column can be cut anywhere along a refined *x*. A worker with the part *f* of a cell's work
then has (1 + 2*f*)/3 of its rows, which is never more than today. On 31 workers that is 0.71 of the work and 0.81 of the rows, and 14% more rows in all. Short columns round badly. It was not built either.

## Few idle workers, even work and no more rows

We wanted all three for every count from 32 to 2,000. **No fold can give them.** A fold with the share *s* copies a row *s* times, and its busiest cell has 3 of the *s*³ points.
Every tile of a cell is needed by all three of its points, so any cut of a cell sends some rows twice. With no more rows, then, a fold has at most (*s*³ + 2*s*)/3 cells.
The planner takes each share at the first count that can hold it, *s*³/3 (`RoundingTest`). The busiest worker is within 1.15 times an even share for 1,225 of the 1,969 counts.

| Workers | Cells | Idle | The busiest over an even share | Copies of a row |
|--:|--:|--:|--:|--:|
| 31 | 22 | 29% | 1.45 | 4 |
| 41 | 22 | 46% | 1.92 | 4 |
| 127 | 119 | 6.3% | 1.11 | 7 |
| 128 | 119 | 7.0% | 1.12 | 7 |
| 249 | 249 | 0 | 1.02 | 9 |
| 250 | 249 | 0.4% | 1.03 | 9 |

On 127 workers the fourth design would take 7% off the busiest worker's rows, and add 4% to the total. In a night the idle workers have other queries to run, so we left it unbuilt.

**A design that is no fold could do better on all three.** Give a worker a *set* of buckets, with every tile among them, and choose the sets so that any three buckets are together in exactly one. Those are Steiner systems.
With *v* buckets in sets of *k*, a row between two buckets is copied (*v* − 2)/(*k* − 2) times. A triangle with a repeated bucket lies in several sets, and needs a rule that picks one.

| *k*, *v* | Cells | Copies of a row between two buckets | The fold's cells at those copies |
|---|--:|--:|--:|
| 4, 10 | 30 | 4 | 22 |
| 6, 22 | 77 | 5 | 42 |
| 6, 26 | 130 | 6 | 72 |
| 8, 50 | 350 | 8 | 176 |

This is arithmetic only. Such a cell must index all its tiles as one, and the systems exist for few sizes, so other counts would need coverings that overlap.

## Packing a finer fold

A fifth design needs no change to the join. Take a share that is too large for the workers, and give each worker several of its cells, chosen to share tiles (`FoldPacker`). A cell already holds regions with different tiles.
For each share up to twice the old one, `FinerFold` lowers the limit on a worker's tiles until the cells no longer fit. It runs only where the busiest worker has over 1.15 times an even share of the points, and only for `--workers` or a long round.

These trials are the planner's figures for the triangle, on 340 counts: each up to 260, and every twentieth up to 2,000. The last two columns are over the old plan's, averaged over the counts that changed.

| Trial | Counts over 1.15 | The worst | The busiest's rows | All rows |
|---|--:|--:|--:|--:|
| Points held to 1.15, and the fewest rows for the busiest | 77 | 2.33 | 0.91 | 1.14 |
| Also one cell more than that, and a price on all rows | 121 | 1.59 | 0.86 | 1.11 |
| **And building on a worker's least used tiles** | 111 | 1.51 | 0.86 | 1.12 |

The first met the goal most often, by bad bargains: on 100 workers it took 1% off the busiest's rows and added 21% to the total. It also found nothing for 17, 21 and 33 workers, since one light cell too many broke its limit.
The price is that a percent more of all rows must buy a percent of the busiest's time, taken as the geometric mean of its rows and its points. Ties by the cells' order made columns of cells, with 9 tiles for four, where a block needs 8.

| Every count from 8 to 2,000 | Before | After |
|---|--:|--:|
| The busiest has over 1.15 times an even share of the points | 762 | 386 |
| The worst | 2.33 | 1.51 |

| Workers | Share; cells | The busiest over an even share, before; after | Its rows | All rows |
|--:|--:|--:|--:|--:|
| 21 | 4; 20 | 2.33; 1.31 | 0.56 | 1.25 |
| 32 | 7; 32 | 1.50; 1.12 | 0.87 | 1.17 |
| 41 | 6; 38 | 1.92; 1.14 | 0.74 | 1.17 |
| 100 | Unchanged | 1.39 | | |
| 242 | 11; 226 | 1.42; 1.09 | 0.88 | 1.09 |
| 127, 250, 1,000 and 2,000 | Unchanged | 1.11, 1.03, 1.09 and 1.03 | | |

**So 386 counts still miss 1.15.** For them, no packing that was found lightens the busiest worker by more than it adds in rows. A better packer might; this one is greedy.

Rings of four and five gain less. Without limits, a ring of five shipped 1.7 times the rows to take a sixth off the busiest's, and its search took up to 6.7 s. So all rows may grow by a third at most, and only folds of 11,000 points are tried,
which takes under 0.4 s. Of 287 counts, 217 then miss 1.15 for the ring of four, where 236 did, and 266 for the ring of five, where all did.

One pair of runs on a crowded machine, with 6 million transfers and `--workers 41`, gave the same count. The busiest cell had 842,000 rows against 1,138,000, and the command took 149 CPU seconds against 114.
So a packed fold costs more in all, and pays only if the workers really are separate.

A packed cell that does not fit memory was joined piece by piece, where the coarse one went a region at a time. So a packing is taken only if its cells fit.

Without `--workers`, the planner's model of time decides. It also counts that each point looks at all its tiles' rows, and on 31 and 32 machines it keeps the old fold.
