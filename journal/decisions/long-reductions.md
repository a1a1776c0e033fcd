# Long reductions, and the end of a night

## The problem

Over 6 billion transfers on 128 machines, the executors were 42% busy ([the run](../measurements/the-ladder.md#six-billion-transfers)). For 90 s up to 200 reductions waited for memory, and the last 70 queries ran on few cores.
Those had started early: their reductions took up to 540 s of a night of 614.

By reading, one cause explains both. An executor ran the pass of the reduction that had had the least CPU time. Every pass waits for the slowest machine, which is nearly always saturated, so there a long reduction ran only when no newer one had work.
It kept its loan of memory all that time, and its join could begin only when the night had nothing else left.

## Options

| Option | Verdict |
|---|---|
| Start the longest queries earlier | They had started early |
| More memory for bitmaps | More reductions would be put back at once. It had been doubled before |
| First come, first served | An analyst's quick query would wait for whole passes of a triangle |
| Lower a reduction's counted time as it ages | A piece's place is fixed when it enters the queue, so one that waits would not move up |
| **Order by when a 32nd of the cores would have given it what it has had** | Chosen. That time does not change while a piece waits, and newer pieces have later ones |

An interactive query still goes first for its first 250 ms. The 32 was not raced: memory admits about 15 large reductions at full size, which are then due half of the cores.
