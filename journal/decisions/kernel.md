# The local join

## The problem

In a profile of a night on one machine, about 70% of all samples were in the cells' joins. Tiles are sparse, so the cost is cache
misses and mispredicted branches, not comparisons.

## The first shape

Two kinds of loop, nested. `IntersectLoop` binds a variable by count, propose, intersect, which makes the join worst-case optimal.
`ScanLoop` takes an atom's rows, seeks by a band if it has one, and looks its other keys up in batches. A pure variable-at-a-time
join would look a key up before it could test the row's time or amount, and in the analysts' queries those tests reject most rows.

**The first atom is scanned, and needs no trie.** That gives slices a meaning that survives a crash: a slice is a
range of that atom's *row hashes*. Positions in a tile would not do, since rows may arrive in another order; ranges of a key
would leave a hub to one slice, and are used only where the survey saw none.

An index is sorted by *scrambled* keys. They are uniform whatever the data, so one radix pass and a few insertions sort them, and
the hash table over the first key is filled in order.

## One cell, many cores

On paper, giving each core its own sub-grid is ruinous for long rings: a path of three edges is found again at every coordinate of
the two variables that it lacks, which made the 5-ring about six times the work. So the cores share one cell's indexes, build them
together, and divide only the first atom.

## What the profiles changed

| Seen | Change | After |
|---|---|---|
| Galloping search in intersections: `gallop`, `seek`, `find` and `intersect` were 29% of a night's samples | When the larger side is within 32 times the smaller, stamp the smaller into a 16 KB sieve and run the larger past it | The sieve is a quarter of the triangle's samples, and the searches have left the top of its profile |
| Every edge refilled the sieve, and looked both its ends up at random | If a variable of the first atom has no heavy value, take the rows in its order and slice by it. One lookup is then sequential, and the sieve is kept from edge to edge | The triangle's join on one core, run side by side: 4.6 s to 3.2 s |
| The star's 72 million rows took 198 core-seconds. Each output tuple read its values from three atoms at random | Touch a batch's values first, when most rows reach the output | Half of what is left is Spark's aggregate and the row that feeds it |
| The diamond took 11 s of cell time for under a million rows. Its condition `o2.dst > o1.dst` was bounded loosely, so each path met *itself*, and was rejected only at the end | `x < y` on integers is now an exact bound while doubles can tell them apart | 25 s of cell time for 6.6 million rows |

These were taken on a machine that other work kept overloaded, so they show where time went and are not a clean comparison.
[The measured figures](../../docs/performance.md) are from a quiet one.

## A wrong guess

A cell that was refused memory was to unpack its tiles for each slice separately: slower, we thought, but safe. With 32 queries at
once that happened to cells of 192 slices, and a night that should take a minute had done 29 queries in ten, with over a thousand
collections. Now a join is admitted only when its cells fit beside the others', and a cell waits for memory before it gives up.

## Since

The loops now work on batches, their order is searched for, and sums are added up inside the join: see [batches.md](batches.md).
For blocks with many lookups, and for counts of long rings, see [no-cliffs.md](no-cliffs.md).
