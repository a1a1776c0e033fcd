# One round for many queries

**Superseded** by [Reduce, then join](reduce-then-join.md).

Families were removed after `d414503`. [Covering queries](reduce-then-join.md) share filters instead of tuples.

## The problem

On 64 VMs the night was bound by the joins' CPU, and stopped at 56 of 200 queries after 545 s. Twenty of its queries are the same
triangle with another tolerance on the amounts, and each built the same indexes and walked nearly the same paths. Analysts adapt
each other's queries, so the 200 have only 13 shapes. Tuning the kernel could give a factor of two; not repeating the work gives ten.

## Options

| | Saves | |
|---|---|---|
| Share tiles and indexes, and let each query probe them | Shipping and indexing, about half of a join | Not built. The cells of every shape would have to stay in memory, and one shape's cells already fill it |
| Keep results, and answer a query from a looser one that has run | Everything, when there is such a query | Not built. With two constants, no query is the loosest in both |
| **Join the envelope of a family, and let each member sift it** | All but one round for each shape | Built: `spark/family` |

The envelope's conditions each follow from a condition of every member: the least of the thresholds, the union of the watchlists,
one bound that covers all the ratios. So it can lose no tuple, and each member then applies its own conditions with Spark's own
expressions. A member is recognised by its whole outline, not by its text, so a query that was not expected cannot be served.

| 200 queries, one run each on a busy machine | Seconds | Rounds | Million rows moved | Charged |
|---|--:|--:|--:|--:|
| 6 million transfers, embedded, `--no-share` | 77.6 | 200 | 226 | 226 |
| With shared columns and families | 32.8 | 14 | 47 | 437 |

All 200 answers were equal. [docs/performance.md](../../docs/performance.md) has the figures from real machines. At 24 million on eight
local one-core machines, 200 queries took 51 s and 2,000 took 120 s, of which over half was 20 stars that could not share.

**Charged rows rise.** Every member is charged for the whole round, so that no query's report looks better than what it needed.

## Where the tuples wait

| | |
|---|---|
| In the join's own map outputs | A lost worker would make every member redo part of the round, each out of one slack |
| Cached on two executors, or written to HDFS | A second shuffle to gather them, and a write that stalls on a dying machine |
| **On the driver** | Rings are rare, so the tuples are few; and no worker's death touches them |

That sets the limit. A join with about as many tuples as rows, like the star of query 08, is not shared: the plan's forecast says so
before a row moves. The forecast is low for rings, whose columns are far from independent, so the haul's size is also watched as it
arrives. One that is too large costs the family one wasted round.

An envelope can also be dearer than all its members, as when each picks another day. So it is surveyed, and so are members, one
by one and at most four, until they show that it pays.

## In what order

With all 13 rounds at once, the fair scheduler finished them all at the end: half the results came after 64 s of 68. A gateway that
died would have taken all the work along, and a worker's death would have had each round map the lost splits again for itself.
`driver/Procession` now lets long rounds through one behind another, *before* they map. Half the results came after 42 s of 66.

## The compilers

In that night the executors spent 146 of 526 core-seconds compiling, mostly Spark's and Java's own code that runs a few thousand
times. On a one-core machine the join pays for that.

| Calls before the optimising compiler starts | Its core-seconds | The executors' in all |
|---|--:|--:|
| 5,000, the default | 120 | 526 |
| 200,000 (chosen) | 34 | 324 |
| 1,000,000 | 23 | 324 |

The machine was busier in the first run, so only the middle column is to be trusted.

## Wrong guesses

- [The first design](night-sharing.md) held that queries with other constants have nothing to share beyond the scan.
- At first, a query whose shared round failed went on to run its own. The fuzzer found one (seed 41013973 with `-Dfuzz.night=true`)
  that so shuffled 1.8 times the estimate that it had first given. It now fails, and the night runs it afresh.
- The loosest of `b >= 0.8 * a` and `b >= 0.9 * a` is the first only while `a` is positive. The bound that covers both is used only
  if the survey finds no value at or below zero.
