# Cells that do not fit

## The problem

With 3 million transfers and 1 GB for a cell on each machine, every large join overflows. A cell was then refined into pieces that
fit, and each row was indexed once for every piece that it is in. For a ring of *n* hops that number grows as the (*n*/2 − 1)th power
of the overflow. [On 232 VMs](../measurements/first-run-at-scale.md) the ring of five took 47,000 core-seconds. The ring of eight could not be refined far
enough at all, and fell back to every combination of batches.

## What we saw in it

A fine grid makes every region *sparse*. An account makes 3.5 large payments on average, but with four buckets for each variable it has
0.85 of them in a tile. Most rows that a piece indexed were never looked up. The one-round rule binds only what crosses the network:
within a cell, any number of semi-joins is free.

## The options

| | Idea | |
|---|---|---|
| Leaner pieces | Fewer bytes for a row, and more of the heap | Not built. It moves the cliff by a factor under two |
| Pairwise joins within the cell | Intermediates are small in a sparse region | Not built. It is a second join engine, and gives up the worst case |
| Semi-joins to a fixed point | One bit for a row, and passes until little is left | Not built. With 0.85 rows to a key it converges slowly, and it needs a fallback where it stalls |
| **Sifting** | The old loops over batches, where each batch takes only rows whose keys the outer batches have | Built. It *is* the fallback, so nothing was added beside it |

A slice takes the first atom's rows for a range of keys, which thins the second atom as much, and each later one more. The rows that
are dropped cost one filter probe for each slice. Where keys have many rows, the filters pass everything and pieces are cheaper, so
`SpillCostModel` prices both: it follows one region through the loops for each refinement, and the planner takes the cheapest.

Seconds in all cells, on one core of a busy machine: 24 million transfers, `--workers 64`, and `spark.hypercube.cellMemory` 129 MB, which
is 192 million on 64 VMs scaled down. One run each.

| | 01 | 02 | 03 | 04 | 05 | 09 |
|---|--:|--:|--:|--:|--:|--:|
| Pieces | 73 | 46 | 104 | stopped at 56% after 135 | stopped at 97% after 134 | 47 |
| Sifted, by unpacking each block and packing the survivors again | 55 | 35 | 46 | 111 | stopped at 96% after 133 | 44 |
| **Sifted, by reading only the keys, and then only the survivors** | 54 | 29 | 33 | 76 | 111 | 35 |

Percentages are those of the progress line, on which the join begins at 50. The second line was never committed. Unpacking and probing were over half of its time for 03, which is why `RowGatherer` reads words in place.
On real machines, the night at 192 million on 64 VMs fell from 154 s, with the day's load, to 98 s cold without it, and takes 63 s warm ([figures](../../docs/performance.md)).

## What failed

**The first version was slower than pieces, by far.** Slices already divided the first atom by the high bits of its key's hash, so we sifted
by the same bits. But those also say where a key goes in a hash table. The survivors all fell into one stretch of their table, and lookups
crawled. A sifted division now uses other bits. The price is that it must hold for the whole round: a slice cannot be sifted on one
executor and not on another.

**A test that never ended.** With a given number of workers the planner counts only rows, and we had removed its penalty for a layout that no key can
refine, thinking that sifting needs none. A cell of four times the heap, with 256-byte strings, was then streamed from disk hundreds of times, and
was stopped after half an hour. The penalty is back, and `SpillCostModel` now prices a wide row's bytes. The test passes unchanged, in 149 s on a busy
computer; it took about 70 s before sifting, on another day, so wide rows may well have lost by it.

**We had planned to mend the constants:** the bytes reckoned for a row, and Spark's fraction of the heap. Neither was touched.

## Folded cells are uneven

On 64 VMs the ring of five had 33 folded cells of 7 to 27 s, and the night ended on them. Folding evens out a cell's tiles, but sifting's work goes by
its points. Since `542f771` the planner reckons with the larger of the two. **That was not raced on real machines.** On 246 it then chose 243 unfolded cells, which
shipped 18,700 million rows, where by its own figures a folded grid ships about 6,400 million. It may have cost more than it gained.

## What is left

Streaming was quadratic in the rows, at about 6 ns each, until [batches were sifted for in a tree](no-cliffs.md#cells-that-outgrow-memory). A filter knows keys and not bounds; the least time for each key would halve
the survivors of every hop of a ring in time order. Nothing filters the outer batches by the inner ones.
