# Ordering the passes

## The problem

The first reducer knew one join, and revised a link whenever one of its atoms had shrunk by a fifth. A [layered query](layered-sql.md) may give it 69 atoms,
as two that we traced did: each hop is a union, with wallets, customers and a watchlist hanging on it, and all of that again for a window's whole groups. Under the old rule every
side table would be revised each time its hop shrank. The choices in the next three sections were reasoned, and only the winner was built.

## Ears

A side table can remove a row of its hop only for a reason of its own. The hop's shrinking never gives it a new one. So we peel off the ears, as the GYO reduction does, and take them in
Yannakakis's order: inward, and then outward.

The inward half is lazy. An ear that has nearly all of its hop's keys would cost a scan and remove little, so it waits for the outward half, where it meets only the hop's survivors and is applied
in the same revision. To tell which is which, the first pass counts each copy's keys. The old measure, the part of its own table that an atom keeps, called a watchlist
unselective since most of its entries pass their filter.

Peeling every acyclic part would make ears of a chain's hops. But no count tells how much bounds will remove, and they remove most, so hops with bounds stay in the core.

A ring of six over unions, with 47 atoms, takes 27 passes, of which the ears have 8. The varied night took 2,361 passes before and 2,362 after, and, but for its two unfiltered triangles, left 1.7% more rows.

## A lookup must see exactly what is read

An atom's copies know different supersets of its needed rows. If a lookup read one copy and the query another, a survivor could find its partner gone, and an anti join would let it through.

| Option | |
|---|---|
| Track which copy contains which | Every operation must keep that relation true |
| Intersect the copies until they agree | Two more passes for every source |
| **Forget all copies but the one that is read** | An ordinary transfer then fills any other with exactly those rows, and the memory is freed |

## Masks for one component at a time

A reduction that held memory for one component's masks and waited for another's could wait for ever for a second reduction that did the same. So components take turns, and share one loan.

## The first revision is the cost

In 38 layered rings and chains at scale 24, revisions were 80% of the reducer's CPU time.
In six costly ones that we read, the first alone was two thirds to four fifths. Half of the whole went into semi-joins with bounds, and most of that into reading their
measures, once for each direction. We tried two things. Every revision was run in all four ways in one process, in rotating order, since the machine was too busy to compare two runs.

| CPU seconds in revisions | 19 layered queries, scale 24 | 70 varied, 6 million |
|---|---|---|
| A search from each side in turn | 22.8 | 10.7 |
| List the pairs once from the smaller side, and mark both rows | 17.5 | 9.6 |
| Read only the rows within a key's envelope of times | 19.6 | 9.6 |
| **Both** | 16.3 | 9.3 |

Listing pairs is quadratic at a busy key, so it gives up at eight for each row and leaves that key to the searches. The repeated runs had warm caches, which probably understates the envelope.

## Wrong guesses

- We expected dense bitmaps for 60 atoms to matter, and planned sparse ones. Once the counts covered only what a pass had changed, a pass over a few hundred rows of a ring of six cost 1 to 5 ms at scale 2. We left the bitmaps dense.
- The profiler put a fifth of the time into two loops that test for NaN. Alone they take about a nanosecond for each row, so we took that for the cost of the reads before them, and left them.
