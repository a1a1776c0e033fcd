# Where the heap went

## The problem

A cell four times a 512 MiB heap gave the exact answer, but in one run of three an executor died on the way, and logged nothing.
Spark manages 127 MiB of such a heap, so some 350 MiB were in use that nobody had reserved.

## Measuring

The collector's log cannot tell live from floating, so a thread in each executor took a class histogram, which collects everything first, every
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

## The margin

Spark was told that the heap had 512 MiB, and the executors were given less (`_JAVA_OPTIONS=-Xmx320m`, `-Dspark.testing.memory=536870912`).
Four threads an executor, on four cores of a busy machine:

| Real heap, MiB | Before | After |
|---|---|---|
| 512 | An executor died in 1 of 3 runs, and in none of 2 more | 5 of 5 pass, in 61 to 74 s |
| 320 | Three executors died of `OutOfMemoryError` within 30 s | Passes, in 89 s |
| 256 | | Passes, in 100 s |

The test now runs in the full suite, as does the one that writes 500 million rows (33 s).

A whole night of 200 queries over 6 million transfers, with its resident tables, also completes in one process that is driver and
executor at once, on four cores and a heap of 1,300 MiB. At most 691 MiB were left after a full collection. Its answers were not checked.

## Mended later

Three more things were not reserved then: the index of unique keys, the count of a split's rows, and a fetch of sorted data.
[They are now](../bugs/memory-that-nobody-reserved.md).
