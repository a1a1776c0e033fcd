# Skew: weighted slots and split blocks, against SharesSkew

## The problem

Hashing sends every row of a value to one bucket. Join two tables of a million rows on 2,000 workers, with one value in a tenth
of each: the mean cell has 1,000 rows and the busiest 200,636. One hub is the easy case. Real data also has thousands of medium
values, pairs that are heavy only together, and rows that are wholly equal, and the cure must keep one round and one owner for
each tuple.

## What we do

- **Slots, not values** (`KeyHistogram`). The survey counts rows in 16 hash ranges for each worker, and at least 1,024. A heavy value is
  a heavy slot. The counts are exact, add up in any order, and have the same size whether there is one heavy value or a million,
  so there is no threshold to choose and the same rows give the same plan. Values are sampled only so that EXPLAIN can name them.
- **Dealing** (`BucketBalancer`). Slots go to buckets heaviest first, each to the lightest bucket. This costs no copies, and it also
  evens out the chance unevenness of hashing.
- **Blocks with sides** (`BucketMap.HeavySlot`). A slot too heavy for that gets several buckets, laid out as a small grid with a side
  for each atom that holds the variable. A row takes one place along its own side and is copied along the others. Piece sizes
  from a quarter of a bucket upwards are tried, and the lightest busiest bucket wins. If a dimension still swells, `GridPlanner` tries
  it with half the share.
- **Pairs** (`HeavyPairDetector`, `GridPartitioning`). Two keys that each fit their bucket can together swamp one tile. Tallies cannot see that, so a
  sample looks for it, and demands least sides for both slots. The demand is met only if that lowers the load.
- **Occurrences.** A row's place along its side is a hash of its values, its split, and how many equal rows came before it there.
  Equal rows scatter, and each tile gets the same multiset in whatever order the rows are read, so a retry cannot lose or double one.

Each dimension is cut on its own, so the plan is one grid whatever the data.

## The rival

SharesSkew (Afrati and others) lists the heavy values, and makes a *residual query* for each combination of a heavy or an
ordinary value in every variable. Each gets its own shares and its own workers. We did not build it into the engine, but
calculated its cost on the same rows; commit `e674026` has the calculation and says how to run it.

The tables are distinct, with a million rows each, on 2,000 workers. In every key column a tenth of the rows have one of the
heavy values, which weigh 1, 1/2, 1/3 and so on. The star is three tables on one key. Our rows were really routed and counted.
SharesSkew is favoured: it has exact counts, drops empty residual queries, packs small ones onto workers perfectly, and hashes
perfectly evenly in all but the all-ordinary one.

**Rows in the busiest cell.** "All" treats every heavy value. "Best" treats the top 0, 1, 3, 10, 30, 100, 300 or 1,000,
whichever turned out best.

| Join | Heavy values | Plain hashing | Ours | SharesSkew, all | SharesSkew, best (top) |
|---|--:|--:|--:|--:|--:|
| Two-way | 1 | 200,636 | 5,309 | 5,255 | 5,255 (1) |
| Two-way | 10 | 69,250 | 2,556 | 2,695 | 2,695 (10) |
| Two-way | 100 | 39,465 | 1,791 | 1,903 | 1,903 (100) |
| Two-way | 1,000 | 27,642 | 1,495 | 1,586 | 1,586 (1,000) |
| Star | 1 | 300,956 | 24,763 | 25,152 | 25,152 (1) |
| Star | 10 | 103,746 | 10,058 | 9,656 | 9,656 (10) |
| Star | 100 | 59,314 | 5,823 | 5,898 | 5,898 (100) |
| Star | 1,000 | 41,453 | 4,196 | 4,360 | 4,360 (1,000) |
| Triangle | 1 | 89,893 | 22,577 | 19,404 | 19,404 (1) |
| Triangle | 10 | 33,748 | 19,645 | 28,652 | 25,371 (3) |
| Triangle | 100 | 26,954 | 19,566 | 145,278 | 24,278 (3) |
| Triangle | 1,000 | 24,745 | 19,609 | 1,247,495 | 22,838 (1) |

**Rows shipped, size of the plan, and planning time**, with SharesSkew treating all. Plain hashing ships 2, 3 and 38 million rows.
Beside its split slots, our plan has a table of 32,000 slots for each variable. Times are processor milliseconds, from one run on
a busy machine. Ours is the whole planner, and the first of each join includes warming up. SharesSkew's is only the costing of
each *kind* of residual query, with no routing built, so it is a floor.

| Join | Heavy values | Ours: M rows | Split slots | ms | SharesSkew: M rows | Residual queries | ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Two-way | 1 | 10.2 | 1 | 228 | 9.9 | 2 | 9 |
| Two-way | 10 | 4.9 | 10 | 87 | 4.8 | 11 | 1 |
| Two-way | 100 | 3.3 | 23 | 30 | 3.3 | 101 | 1 |
| Two-way | 1,000 | 2.8 | 20 | 42 | 2.8 | 1,001 | 3 |
| Star | 1 | 48.3 | 1 | 136 | 48.2 | 2 | 22 |
| Star | 10 | 19.6 | 10 | 76 | 18.5 | 11 | 11 |
| Star | 100 | 10.4 | 10 | 45 | 10.9 | 101 | 13 |
| Star | 1,000 | 7.8 | 10 | 54 | 8.0 | 1,001 | 11 |
| Triangle | 1 | 42.8 | 3 | 471 | 38.3 | 8 | 9 |
| Triangle | 10 | 38.0 | 0 | 100 | 56.2 | 1,331 | 12 |
| Triangle | 100 | 38.0 | 0 | 76 | 290.5 | 67,790 | 19 |
| Triangle | 1,000 | 38.0 | 0 | 78 | 2,494.9 | 60,832 | 58 |

## What it shows

- **On one variable the two are the same idea,** and the busiest cells are within about 6% of each other. A block with sides *is* that
  value's residual query, laid over buckets that it shares with light values. We need at most 23 split slots where SharesSkew
  needs 1,001 residual queries to come level, because dealing takes care of the medium values.
- **On the triangle, residual queries cost rows and not only plan size.** The one for a heavy `a` with ordinary `b` and `c` needs
  all the ordinary rows of the table that lacks `a`. So each heavy value ships most of a table again: 2,495 million rows for
  1,000 values, against our 38. In one grid those rows are already in every bucket of `a`.
- **SharesSkew therefore lives by its threshold,** and the best one differs. Of 1,000 values it is all on the star, and only the first on
  the triangle, where treating ten is worse than treating none. Even at its best it is 16 to 29% above us with 10 or more values.
- **We lose on the triangle with one great hub:** our busiest cell is 16% above SharesSkew's, and we ship 12% more. The hub is
  heavy in all three variables. The likely reason is that a residual query can give it a grid of another shape, while our blocks must fit into the one grid
  and be copied along its other dimensions. We accept that, for a plan that needs no threshold.

The design expected the number of residual queries to be the trouble, growing as the cube of the heavy values. It is milder than
that, since most combinations are empty: 60,832 and not a billion. The rows are the trouble.

## What went wrong on the way

Planning time is linear in the slots, but two constants were not small. Both showed only when a 64-table join was timed with real
tallies at 2,000 workers.

- Looking for heavy values to *name* costed the whole grid once for each slot. A ring of 64 distinct tables took 50 s to plan, and
  takes 0.3 s now (`4b71cd1`).
- Trying fine pieces first dealt out cuts whose copies alone ruled them out. A star of 64 took 6.7 s, and takes 0.6 s
  now that coarse pieces go first and bound the rest (`378b1a0`).

## Even buckets are not even cells

`SkewTest` has three clearing houses, each with 11% of the payers and 11% of the payees, that never pay each other. On 250 workers
the folded triangle has 9 buckets, and dealing made them perfectly even: a hub alone in each of three, the light keys in six. Yet
the busiest cell had 1.28 times the mean, against a limit of 1.25. Tiles between two hubs were empty, and tiles between a hub and
light keys 1.5 times as heavy as even ones. Tallies cannot see that, and `HeavyPairDetector` looks only for pairs that are too common.

So when a table has heavy slots in two columns, `CorrelatedSkewEstimator` forecasts the busiest cell of the chosen plan. If that is 5% above
what the tallies say, `GridPartitioning.tuned` deals again as if heavy slots weighed less or more, and keeps a gain of 2% or more. We did not
count the sample cell by cell: a cell has about 600 of its 16,000 entries, so the noise, 4%, would be as large as the gain. The
sample says only how often each heavy slot meets each other one, or any light one, and the exact tallies give the rest.

| Rows in the busiest cell (times the mean) | Tallies alone | Six fixed factors, 0.6 to 1.4 | Five halving steps, kept |
|---|--:|--:|--:|
| Three clearing houses | 23,201 (1.28) | 22,624 (just over 1.25) | 22,457 (1.24), at 0.71 |
| One hub in both directions | 19,923 (1.10) | 19,923 (1.10) | 19,114 (1.06), at 1.15 |

Fixed factors were our first try, and too coarse: the forecast has a sharp least, where cells with two hubs overtake cells with one.
The ten further dealings took 0.1 to 0.2 s in all on a busy machine. Other queries pay only for a look at their tallies. The margin is
thin, and no factor widens it: the best forecast is 1.22 times the mean, and chance within the tiles adds the rest.

## Limits

- Two heavy values that fall into one slot are treated as one, which costs copies that neither needs.
- A side can spread only if exactly one atom stands on it at each variable (`GridPartitioning.spreads`). Where atoms share a lane and that fails,
  the planner weighs the unshared layout against it.
