# Tighter bounds, and why a staged query's is still loose

## The problem

The aim was that nine estimates in ten lie within 10 times the rows that moved, or under a million rows, and that none is the cap of 10^15.

We ran each night once on three local machines of two cores, with query seed 1, and printed every term of every bound. The rows that moved are `shuffled_rows` and `other_rows`.
The tables are small, so the allowance of a million rows helps more than it would at full size. Other work on the reduction landed between the two runs.

| Night | Queries | Met the aim, before | After | Bounds, before | After | Caps, before | After | Ratio at the 90th percentile, before | After |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Securities, scale 2 | 150 | 133 | 135 | 108 | 51 | 0 | 0 | 11.6 | 11.4 |
| Layered, scale 1 | 100 | 75 | 77 | 74 | 60 | 2 | 1 | 4,320 | 1,360 |
| Marketplace, scale 1 | 50 | 37 | 41 | 33 | 24 | 0 | 0 | 178 | 56 |
| Unseen, scale 1 | 150 | | 143 | | 55 | | 0 | | 7.3 |

No query that joins passed 1.5 times its figures. **The aim is not met** on the layered and marketplace nights, and only just on securities. The estimates that still miss fell by 3 times at the median.

## One cause

Of the 47 that still miss, 44 have a stage. Storing a stage moves rows, so the estimate is told before the query's main reduction, and has to allow for that reduction dropping nothing. It often leaves a thousandth.
A standing triangle groups 795,000 trades, of which its `HAVING` keeps a few thousand, and the query then moves 14,317 rows. No statistic of keys or ranges foresees that.

## What was changed

The changes were measured together. The factors are those of the terms that each touches.

| Change | Gain |
|---|---|
| A join that a single cell does in its one task has no term | The estimate of such a query is exact, and no longer called a bound |
| A later grid is reckoned at one cell for each executor, and at least four in all. A larger one that would copy more is planned again, as after a cluster's growth | 3 times on three machines, and 4 from four on |
| A grid's term has its own reserve, and no longer the bound's too. Nor has a gathered or laid-out input two | A quarter of the first, and about half of the second |
| A stage is laid out once for each reduction, and not for each reader | From 8 times its rows for each further reader to 1 |
| `JoinBound` also tries a tree without products | The greedy tree took a lookup of 1,160 rows as a product, since that was less than a hub's degree. One ring's estimate went from the cap to 1.4 x 10^11 |
| The first rows of a window's partitions are seen through a projection | The bound is the partitions' count, and not the rows' |
| A `DISTINCT` aggregate is thinned as other aggregates are | Only for up to 62,000 groups, beyond which `ThinningOperator` may give up |

## What was not built

| Option | Why not |
|---|---|
| Degrees within a window of time | Reasoned: a window of two days in 180 gives at most 90 times for each hop, and nothing where only inputs move. The chains that it touches miss by 10^3 to 10^10. `bound-ignores-ranges` stays open |
| Count a stage where it lies before the estimate | It computes the stage twice, or needs a job for the second copy. The grid's term alone would still be over 10 times the rows |
| Hold a grid to the textbook's copies, as the cube root of the cells for a triangle | It gives up to 40 times more on 250 machines. But each bounded grid would need a dry run, and probes would have to be held too |
| Count a key's distinct values from its copy's index | It ends a trace's growth at the square of the accounts, which at full size is above the cap |
| **Tell a stage's rows under a figure of their own,** as a layout's are, and the estimate after the main reduction | Only this can meet the aim, since the blocks then have exact figures. But it takes rows out of the one estimate, and so changes what promise 4 covers |
| Start the main reduction from the survivors of the one that thins the stage | It keeps the promise, and could bound the tables by those survivors. Its readers' scans are only witnesses today, and it does not help a stage under a `HAVING` |

A joining `DELETE` or `UPDATE` has the same loose bound as its `SELECT`, which is that of a ring's output.
