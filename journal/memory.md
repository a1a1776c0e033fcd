# Where the heap went

## The problem

A cell four times a 512 MiB heap gave the exact answer, but in one run of three an executor died on the way, and logged nothing.
Spark manages 127 MiB of such a heap, so some 350 MiB were in use that nobody had reserved.

## Measuring

The collector's log cannot tell live from floating, so an agent took a class histogram, which collects everything first, every
0.4 s, and wrote Spark's own account beside it. A histogram can miss a shorter peak. An idle executor has 25 MiB live.

We suspected the join: fetches, Netty, indexes being built. **It was the survey and the map.** A scanned chunk ends at 2 MiB of
strings, but the test's memo is *computed* from a number, and computed columns had no limit. A chunk of 127,000 numbers became one
array of 32 MiB, grown by doubling and then copied, in each of four threads. G1 does not move such arrays, so whether the next one
finds room is luck. Any query with a wide expression in a key or an output could do the same.

| MiB, on the busier executor | Before | After |
|---|--:|--:|
| Most live | 267 | 166 |
| Reserved with Spark at that time | 101 | 125 |
| Direct memory, mostly Netty's | 20 | 20 |

## What is bounded now

| Was | Is |
|---|---|
| Computed columns of any size | Made for as many rows as fill 2 MiB; the rest of the chunk follows in others |
| A chunk of 1 MiB for every column, however many | Shorter chunks beyond eight columns |
| A pass took hold of all its cached splits at once, so evicting them for a cell freed nothing | One split at a time |
| What earlier passes had computed was softly held until the round ended | The map lets go of it |
| Buffers for mapping and fetching were not reserved | Reserved from an eighth of Spark's memory, and smaller when that is short |
| 120 bytes of heap for every block, also on disk | Reserved, and small blocks on disk are joined |

The last was the fix's own doing. Shorter chunks gave the cell 272,000 blocks, which took 30 MiB to know of and a read each.
A cell twelve times the heap would have had no memory left to join in.
