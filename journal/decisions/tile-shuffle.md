# The tile shuffle, and an estimate that is exact

## Tiles

A mapper packs each row once, into a column block of its tile, and every cell that needs the tile reads the same bytes. Against
one Spark row for each copy, the prototypes measured 1.7 s with the join against 13.5 s without it
([standing-on-spark.md](standing-on-spark.md)).

There are two exceptions to "once". A row is written for each *band* that it reaches, and for each bucket that a heavy key copies it
to. Tiles keyed by ranges of bands would avoid the first, but on paper a cell would then read some thirty tiny tiles from each mapper
instead of one. That was not built.

Words are stored as their distance from the block's least, in whole bytes. Each block has a CRC, and each tile's rows are checked
against the sum of what the mappers reported, so a lost block is noticed as well as a damaged one.

## Not Spark's shuffle dependency

The design began with a `ShuffleDependency` and `getReader`. Working a crash through on paper ruled that out. A dead mapper fails
the fetch of *every* cell; Spark then ends those tasks and retries the stage; each cell fetches again what it already had; and
the ledger reads up to 2.0x. So we write Spark's shuffle files and fetch them over Spark's transport, but keep the list of outputs
ourselves. A task that misses an output maps that split again itself, and keeps everything that has arrived.

The price: `spark.io.encryption` and an external shuffle service do not apply to tiles.

## The estimate

The promise is 1.5x, and the tests ask for 0.9 to 1.1 on tables of ten rows as well as of millions, with bands, folds, splits and
false matches of key filters all in play.

| Option | Why not, or why |
|---|---|
| The planner's own forecast | Good enough to choose by, and no more: for the 8-ring at 2,000 workers it says 29.4 M rows, and 26.4 M move |
| A third pass that routes and counts | Exact, and costs a pass |
| **Count while packing** | Exact and free. Mappers write only their own disks, so no row has moved when the estimate is given |

`explain` packs the same tiles and throws them away, so it agrees with `query` to the row. The cost is that the estimate comes
later, after the map side. The independent fault checker objected to a phase called "shuffling" before the estimate; it was
misnamed, and is now "packing".

Knowing the tiles' sizes has a side benefit: a region in which some atom has no rows is dropped, and fetches nothing.

## A wrong guess

We took "exact" to mean that the estimate is always the planned rows. But if one executor holds over half of them, losing it costs
more than the slack, and the fault harness failed a query in just that way, on a gateway that held a single executor. There the
estimate now includes a reserve, and EXPLAIN says so. Shuffled over estimated is then as low as 0.75.
