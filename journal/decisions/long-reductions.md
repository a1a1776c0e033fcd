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
| **Order by when a 32nd of the cores would have given it what it has had** | Built. That time does not change while a piece waits, and newer pieces have later ones |

An interactive query still goes first for its first 250 ms. The 32 was not raced: memory admits about 15 large reductions at full size, which are then due half of the cores.

## It gained nothing, and was taken out

`e9f2ee29` has it. It ran after its parent on [8 real machines](../measurements/the-ladder.md#8-machines-with-security-before-the-32), 2,000 varied queries over 192 million transfers, cold, once each.

| | Least CPU time first | A part of the cores for each |
|---|--:|--:|
| The night, s | 238 | 257 |
| Its first result, s after its start | 60 | 68 |
| The longest query but for the two triangles, s | 155 | 101 |
| Results after 140 s | 397 | 158 |
| Queries of over 20 s still running after 160 s | 23 | 2 |

The long queries did end sooner. But quick ones waited behind the covering queries, and the night was no shorter. Neither night had a wait for memory or a tail, so eight machines do not have the fault that this was to cure.
Try it again if a run at full size still has them, and then keep covering queries behind quick ones.

**Where the cores do idle.** From the first result on, the workers used 4.5 to 6.5 of their 8 cores, hosts took up to one more, and the busiest machine was nearly full. In the 70 s before it they used 0.1 to 3.5.
So at this size the start is what lowers the busy fraction to a half, and the [standing layout](standing-layout.md) is its cure.

For 90 s the window's 80 places were nearly all held by queries that waited for a covering query. Freeing those places was not built: the gateway allows only 96 there, and the busiest machine had no time for more.

## The oldest of the long ones goes first

[At full size](../measurements/the-full-night.md) the fault came back, and worse. Reductions that began at 59 s ended at 640. The two triangles' ended last, so their grids, which could have used the half of the cores that idled, began after 550 s.
And a loss stops every reduction in flight, so it costs the most if all the long ones are half done: 460 queries were in flight then, and for the next 190 s results came at a fifth of their earlier rate.

So an operation's counted time now stops at one second of an executor, and among those that have reached it the oldest goes first. Unlike the design above, it changes nothing for quick queries or covering ones, which still go before all of these.
The mean query took about 0.8 s of each executor there. The price is that an analyst's query waits for older long ones once it has had 1.25 s of each executor.

**Its gain has not been measured,** since fewer machines do not have the fault. A model later showed that a second is too much, and a batch's reductions now [stop counting at a tenth](two-holders.md#a-loss-and-the-second-wrong-guess).
