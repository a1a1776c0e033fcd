# An executor died with a third of its heap free

**Found by.** The small layered race, with default settings: two runs of two lost an executor.

**How it showed.** After about 200 s, `TileRows.unpackHeap` failed with `OutOfMemoryError`, for an array whose bytes Spark had granted. `ExecutorGuard` found that the heap had been full, and ended the executor.

**Cause.** We read it from the collector's log, and did not see the size of the array. Full collections had left 13 to 14.5 GB of a heap of 16. The last ones, which also drop what is softly held, left 11.3 GB,
and the allocation still failed. With regions of 4 MiB, every array of 2 MiB or more is one that Java 17's G1 never moves, and layouts, cells and pages are made of such arrays. So 4.8 GB were free, but not in one piece.
A reservation promised bytes, and the collector needed a gap. [An earlier trial](../decisions/long-rounds.md) had looked for this with one cell, and had not found it.

**Wrong guesses.** That the kernel had killed it, since the peers share the machine: 46 GB were free. That something leaked: 11.3 GB is the 9.4 that Spark manages, and 1.9 more.

**Fix.** Executors use the parallel collector, which moves everything. Its old generation is six sevenths of the heap, and what is softly held goes after 10 ms for each free MB, where Java allows a second.
`ExecutorGuard` still calls a heap full at 80% of the whole.

These are single runs of that night on 32 quiet cores, stopped at 290 s, and their answers were not checked. The last two also had [the compilers' flags that were not kept](../decisions/a-clusters-fixed-costs.md).

| Collector | Executors lost | Results of 400 | Collector's CPU, s | Pauses of all four, s | Longest, s | Evacuations that failed |
|---|--:|--:|--:|--:|--:|--:|
| G1, regions of 4 MiB | 1, at about 200 s | | 305 until then | | | 37 |
| G1, regions of 32 MiB | 0 | 380 | 822 | 182 | 0.8 | 96 |
| **Parallel** | 0 | 365 | 862 | 215 | 0.9 | |

The night has since run to its end twice, and lost no executor. Larger regions only make the failure rarer, since arrays of 16 MiB still never move, and they do not suit small heaps.

**Test.** `ExecutorCollectorTest`, whose program fails under G1.

**Cost.** The parallel collector [copies every young array](../decisions/supervising.md), and no array can be larger than the old generation.
