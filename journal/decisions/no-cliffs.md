# Cliffs in the local join

Once a whole plan is reduced, most queries are one cell of up to 30 atoms: a few hops, and their lookups. The [kernel](kernel.md) had only met
rings of bare hops. We reproduced four cliffs with synthetic cells, and `InMemoryCellTest` and `OutOfCoreJoinTest` keep them mended.
Work is counted in partial tuples, tests of conditions and blocks read. Times are one thread's CPU time, from single runs on an overloaded computer.

## The order of the loops

The order was a beam search, whose width was 1,024 over the square of the atoms. From 23 atoms on it was greedy. It compared orders by what they had cost
so far, so a dangling hop that doubles the tuples always beat a hop of the ring that triples them, although only the ring leads to the step that drops nearly all.
And a hop with a lookup has a third variable, so it could not be scanned within its bounds until that had been bound for every pair of rows.

| Option | |
|---|---|
| A wider beam | Reasoned. Six hops with two lookups each have over 100,000 states |
| Judge each partial order by a greedy completion | Reasoned. The completion makes the same mistake |
| Order a spanning tree by rank (IKKBZ) | Reasoned. It does not see a cycle close |
| **Dynamic programming over components, interleaved by rank** | Built: `JoinOrderSearch` |

What is bound cuts the remaining atoms into components. Each is ordered once, for each tuple that enters it, so a lookup adds one state and does not
double them. A dense graph still has too many, and the search turns greedy after 6,000 loops have been priced. It still takes components apart then.

**Bounds are tried on pairs whose keys agree.** A reduction keeps the rows that have a partner within bounds, so random pairs make a hop's fan-out look like 0.01 where it is 1.2.
Two samples of 2,048 rows have a few dozen pairs with equal keys, which is enough to tell those apart. Where they have too few, the estimate is as before.

| Partial tuples, in millions | Atoms | Before | After |
|---|--:|--:|--:|
| A ring of 4, and a tail of two hops at each account | 12 | 9.3 | 2.2 |
| The same with a ring of 6 | 18 | 39.5 | 3.1 |
| A reduced ring of 6 with 100,000 rows for a hop | 6 | 0.5 | 0.5 |
| The same, with a rate for each hop | 12 | 3.9 | 0.6 |
| The same, with a rate, a wallet and a customer | 24 | 30.8 | 0.7 |
| The same, with a rate and the owners of both ends | 24 | 27.2 | 1.2 |
| The same, with one currency for all hops and two lookups for each | 18 | 1.0 | 0.3 |

The currency was no cliff before either, though we had expected one. The 13 reference queries got other orders, and their slices took 52.7 s of CPU at 24 million transfers both before and after.

## Conditions, once for each path

A finished tuple of six hops confirms 25 to 50 conditions, most of them on pairs of rows that other tuples have too. We thought of joining each hop with its lookups first. That is a second
join engine, and wasted where the ring is rarer than the lookups' tests. Instead `ConditionFilter` remembers verdicts by the pair of rows, once it has made more tests than there are rows.
A chain with 1.3 million tuples over 240,000 rows went from 32 million tests to 3.1 million, with the merging below. The probe of the lookup's index is still made for each path.

## Counts of long cycles

An atom at the end of a path was counted and not listed, but every path was still walked. `MergeLoop` lets one tuple stand for all that agree on what the inner loops read. Its table holds 32 batches, and
the first atom's rows come grouped by a key, so the paths from one account meet in it. It needs no forecast: it starts when the tuples have doubled, and pauses while it merges under a tenth.
We did not build a tree decomposition, whose intermediate results have no bound.

| Rings among 40,000 edges | Rings | Before | After |
|---|--:|--:|--:|
| Of 4 | 420,317 | 59 ms | 54 ms |
| Of 6 | 27 million | 2,077 ms | 267 ms |
| Of 8 | 1,784 million | Stopped after 15 s | 521 ms |
| Of 6, with keys that are hashes | 27 million | 5,494 ms | 811 ms |
| Of 8, with keys that are hashes | 1,784 million | Stopped after 15 s | 1,577 ms |

A key that is a hash is confirmed by a condition on the next hop. At first that kept the whole row in what tells tuples apart, and the ring of 6 took as long as before. Now only the columns that later conditions read do.

## Cells that outgrow memory

Each batch of the first atom streamed all the other atoms, which [was known](sifting.md#what-is-left) to be quadratic. Pieces hid that for up to three hops.

| Option | |
|---|---|
| An index on disk | Reasoned. A batch reads a page for each key, which loses to streaming below some hundreds of batches |
| Partition each atom once for all batches, as a pairwise join would | Reasoned. Linear, but slices would share files, and they must be able to run anywhere |
| **Sift in a tree** | Built: `SiftedTiles`. A node serves eight children, so the time is *n* log *n* |

Nanoseconds for each row of the table, with 8 MiB of memory and one row for a key. The cell is about 6, 25 and 100 times too large.

| Rows | 250,000 | 1 million | 4 million |
|---|--:|--:|--:|
| Triangle, before | 513 | 608 | 1,067 |
| Triangle | 868 | 879 | 901 |
| Chain of 4, before | 1,271 | 1,931 | 5,086 |
| Chain of 4 | 632 | 1,459 | 1,607 |
| Ring of 4, before | 592 | 1,537 | 5,374 |
| Ring of 4 | 548 | 933 | 1,335 |
| Ring of 6, before | 2,417 | 5,160 | Stopped after over 80 s |
| Ring of 6 | | 2,155 | 2,418 |
| Ring of 4 with four rows for a key, before | | | 9,249 |
| Ring of 4 with four rows for a key | | 3,619 | 3,844 |

The first figure of a run includes the compiler's warm-up. The triangle has lost at a million rows, where the planner now prefers the tree to pieces.
The first tree had leaves as large as the first atom's share of the memory. Every inner atom then overflowed its own share a little and took two turns, and the turns multiplied:
the chain of 4 still took 4,112 ns. A node now divides until all that it has sifted fits.

The tree's files are not in the round's reservation of scratch space. A node that cannot write does without.

**A thread had an eighth of the room that was planned.** The varied night's triangles took ten times as long out of core as in memory, and batches were far smaller than forecast.
We first blamed the packed tiles, which left the last threads no room, but sharing fairly changed nothing. The memory was divided by the computer's 32 cores, where only 4 ran tasks.
With both mended, at 6 million transfers the triangle went from 23 s to 12 s, and the cross-border triangle from 54 s to 15 s.

## Large blocks on a grid

A ring of 6 with a rate, a wallet and a customer for each hop has 24 atoms, and its grid takes about 0.5 s to plan in a cold JVM; 55 atoms take 0.7 s. But it was never folded. The lookups' keys
are as alike as the ring's, and a fold over twelve variables has too many points. One more scheme now folds only the ring. On 64 workers a ring of 4 with those lookups ships 23.7 million rows where it shipped 42.3.

Beyond 64 atoms, Spark does the topmost joins and each of their sides is a block. With 66 atoms the answer was right and no slower than with 30, but the paths of five hops are then an intermediate result.

## What is left

- Filters know keys and not bounds. Where keys have many rows, an out-of-core join still grows faster than its rows.
- A cell that is refused the memory that it was planned with is joined whole for each of its slices, since its slices go by the bits that its indexes need.
- Rings are merged only from one end. Meeting in the middle would halve the hops.
- On a dense graph the constant is large. The plain triangle over 6 million transfers takes 1.2 s of CPU in memory, and 12 s with 140 MB for four threads.
  Each thread has a quarter of the memory and indexes for itself; threads that shared a piece would need far fewer pieces.
