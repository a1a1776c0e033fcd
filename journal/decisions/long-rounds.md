# Planning and running a long round

## The problem

On 32 machines the cross-border triangle planned 2.6, 3.6 or 8.9 billion rows over the same data ([the-ladder.md](../measurements/the-ladder.md)). We had guessed at missing statistics, or at executors that had yet to report.

Neither was the cause. `LargeTriangle`, among core's tests, makes the statistics of billions of transfers without their rows. With them the planner gives the largest plan at once.
It counted the **rounds that were unfinished at the instant of planning**, and that count decided two things.

| Rounds at that instant | Weight of the total work against the query's own time | Memory | Plan |
|--:|--:|---|---|
| 1 | 0.25 | All | 768 million transfers on 32 machines: the unfolded 2 × 4 × 4, with 8.9 billion rows. It spent 44% more work to end 4% sooner, since the fold has only 22 cells |
| 2 | 1.25 | Half | 6 billion on 127: a share of 11 with six tiles in each of 231 cells, since a region of the share 7 no longer fitted |
| 8 | 7.25 | Half | 6 billion on 127, the plain triangle: 42 cells of 720 million rows, joined piece by piece |

The hundreds of queries that were being reduced are not rounds, so the first triangle of a night believed that it was alone.
We did not reproduce the plan of 2.6 billion rows, a share of 3. The plain triangle gets that share among 8 rounds.

## The design

- **A long round does not look at the crowd,** which will have changed many times before it ends. It plans with the weight 1.25 and all the memory, and is always refined for recovery.
  A round is long if shipping each atom once would take every core half a second.
- **A crowd halves only the memory for whole cells.** The scheduler charges a round for its whole cells, so one that is joined region by region gained nothing by planning with less.
- **A layout's generations count once.** They share their shards, but the driver added them up. By calculation, three live generations on 127 machines would have left a plan 4 GB of 9.

Both triangles now get the share 7 on 127 and 128 machines, and 9 on 249 and 250, among any number of rounds (`LongRoundTest`).

## One machine of 127, at 6 billion transfers

These are calculated, for a heap of 24 GiB.

| GB | Plain | Cross-border | There is |
|---|--:|--:|---|
| A cell's rows, millions | 367 | 496 | |
| One region's indexes | 4.8 | 6.4 | 11.4, less a layout of 2.4 |
| The same with the planner's fifth to spare | 5.7 | 7.7 | |
| The largest array | 1.4 | 1.7 | 2.1 |
| The cell and the mapped tiles, on disk | 4.2 | 6.3 | Nine tenths of 20 |

`CellBenchmark 6e9 9e9 1 countries share7` joined the merchant's cell of 506 million rows in **133 s of CPU, or 262 ns a row,** and reserved 6.5 GB. That is one cold run on four shared cores, and its count is unchecked.

**A fear that did not come true.** G1 never moves large arrays, so a layout's arrays might leave no gap for an index. That run therefore had the executors' collector and heap, with 2.4 GB of large arrays and 4 GB of small ones
that another thread kept replacing. It needed no full collection.

## What reading the code at that size showed

| Found | Change |
|---|---|
| Refined into 441 tiles, a chunk of 65,536 rows gives blocks of 150. A cell on disk would merge 2.5 million of them under a lock, and write each a second time | A mapper merges small blocks, once it has written 4 MiB |
| Above 32 executors tiles were relayed, so nearly every byte crossed the network twice, on the links that the passes use | A cell with 4 MiB or more from each mapper fetches directly. On 1,000 machines the triangle has 1 MB, and is still relayed |
| Each task of an idle executor could help with another slow cell, and each cell stays on its disk | Of cells that outgrow memory, a helper holds twice an executor's planned rows at most |
| A cell whose memory another held waited 25 s on eight cores, and was then joined out of core | The wait grows with the indexes, to about what joining out of core would take |

The last two were not measured.

**Merging.** A ninth of the plain cell was received onto disk, three times each way. Blocks of 150 rows took 84 to 109 ns a row, 71 to 85 of them under the lock, and 867 MB. Blocks of 4,096 took 10 to 12 ns and 422 MB.
At full size the lock alone would have been 28 s. A whole query did not show the gain: over 15 million edges in 119 cells, on five executors of one core, two warm runs took 44 and 39 s of CPU with merging, and 42 and 36 without.
No two threads shared a cell there, and its 196 tiles had larger blocks.

**Relays.** The same query took 17.7 and 16.7 s with relays, and 12.2 and 10.8 without, on a computer whose load varied. Its CPU time was the same. No large cluster has run either way with cells of this size.

## Not done

- **The aim of 30 s for both triangles is missed.** From 215 ns to fetch a row on real machines and 262 to join it, we forecast about 50 s on 127 machines and 32 s on 250, with every core busy.
- The kernel is unchanged. In the full-size profile, allocating the indexes' arrays, with the first touch of their pages, took about 13% of the join.
- An unfiltered triangle is first reduced, in vain. At 768 million transfers that took 15 passes, 25 GB and 280 s of CPU, and left 99% of the rows.
