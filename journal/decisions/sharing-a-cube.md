# One cube for several queries: measured, and not built

## The question

Queries that do not reduce ship nearly all of a night's rows. If two of them have the same join graph, could they share one cube's tiles and indexes?
[Equal queries](equal-queries.md) already run once, so this is about those that differ.

## What it could gain

We ran 200 queries of the varied night (seed 1) over 24 million transfers, once, on 4 cores and a heap of 8 GB of an overloaded computer. It took 532 s of CPU.

| | |
|---|--:|
| Rows shuffled | 125.8 million |
| By the plain triangle | 24.0 million |
| By the cross-border triangle | 99.6 million |
| By the other 198 queries | 2.2 million |
| CPU time in the two triangles' slices, which were joined out of core | 67 s and 60 s |
| The same in another run, with memory for their cells | 6.4 s and 7.2 s |
| Samples that built the triangles' indexes | 12% |

A night of 2,000 has the same two texts, ten times each. So there is one pair to share, at any size, and sharing spares at most the plain triangle's map and indexes. That is a fifth of the
rows. Where the cells fit, it is less than 6.4 s and one map stage, in a night of over 400 s. Where they do not, each batch has indexes of its own and there are none to share. The loops, which
are most of the time, differ between the two. Memory for the cells is worth far more than sharing: over 100 s here, of which [part was a defect](no-cliffs.md#cells-that-outgrow-memory).

## The design, if a night ever has many

The block whose atoms include the other's is planned as usual. The other query's atoms join its routing groups as further bits in the rows' masks, as the atoms of a self-join do now, so a row is sent once.
A slice then names a query as well as its parts, and `UnpackedTiles` already shares an index among atoms with the same schema. Each query keeps its own loops, conditions, errors and output.

The cost is in the scheduler. Two queries would hold one set of tiles and one retry budget, and either could be cancelled. Each must still stay within 1.5 times its own estimate.
It would pay where tens of different unreduced queries have one graph, which the varied night has not.
