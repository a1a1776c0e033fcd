# The search for shares

## The problem

The best shares are fractions. For the triangle on 2,000 workers they are 12.6 each; rounded down that idles 272 workers, and
rounded up it needs 2,197. And the textbook's formula no longer holds once a dimension is a fold or a band.

## Options

| Option | Triangle on 2,000 workers, the busiest worker's share of a table | |
|---|--:|---|
| Round the fractional optimum down, 12x12x12 | 3/144 = 2.08% | |
| Try every integer grid: 11x12x15 | 1.92% | Millions of grids for an 8-ring, and hopeless for 64 tables |
| **Branch and bound** | 1.92%, the same | |
| The same search over a folded layout: 18x18x18 in 1,956 cells | 3/324 = 0.93% | |

The search knows a dimension only by two tables: how many cells a share takes, and what fraction of each lane's rows it leaves to
the busiest. So hashed variables, folds and bands go through the same few dozen lines. Two things make it quick. Of the shares that
leave the same room for the rest, only the largest is tried; and a branch ends when it could not win even if every lane had all the
remaining cells to itself. A greedy climb gives the first answer, and stands if the search runs out of steps.

A linear programme was to be the bound. It was not needed, so there is no solver. `plan` shows the fractional optimum, which a
short descent finds.

## Folding without group theory

We expected to search for the join graph's automorphisms and count orbits. It is enough to hash look-alike variables alike, list
the points, and **group those that need the same tiles**. Degenerate points such as (i, j, i, j) need no special case, and a
symmetry that is only apparent costs nothing, since no answer depends on it. The same grouping cuts a lost cell into sub-grids.

What it misses: a half fold, such as turning a 4-ring by two; and small cells are not packed together, so the folded 5-ring uses
only 178 of 250 workers.

## Skew, and the size of the grid

The search is blind to skew. Its winner is then cut to fit the tallies ([skew.md](skew.md)), and if a variable's heavy keys cost
more than 5%, the search is repeated with that share halved.

Without `--workers`, grids from one cell to four for each machine are costed in time: the query's own, plus what it takes from the
others that are running. So the same query gets a smaller grid in the night.

## What went wrong

The notes for EXPLAIN costed the whole grid once for every slot of every tally. A 64-table ring took 50 s to plan, and now takes
0.2 to 0.5 s. The search itself was never the slow part.

A chain of 64 tables with keys and bands still took too long, since every table's sample was sorted, and cut into up to 2,048 bands
that were far narrower than its rows reach. Now a band over many tables looks at a part of each sample, and stops cutting once more
bands gain little. With 200,000 rows a table at 2,000 workers, planning went from 1.9 to 2.4 s down to 0.53 s, and 1.03 s the first
time in a new JVM (three runs each, on four cores of a busy machine).
