# The semi-join's loops, and the bytes of its masks

## The problem

The night over 6 billion transfers took 43 µs of the executors' CPU time for each transfer, and sent 4,419 GB ([the-ladder.md](../measurements/the-ladder.md)). The same 2,000 queries over 6 million transfers
spend 18 µs for each in passes, and their shards tell each other 1.6 GB. Scaled up and relayed, that is about half of the large night's bytes. A revision took 40 to 100 ns for each row.

## Method

We saved that small night's layout, with shards of 1.5 million rows as at full size, and its 1,986 plans. Two builds then replayed them in one JVM, taking turns after each reduction, once both had been compiled.
The computer had four to six times more work than cores. Runs in separate JVMs differed by a third, and showed nothing.

## What changed

| Before | Now |
|---|---|
| A key's group and its envelope were searched for one key at a time, so the cache misses came one by one | The searches of 512 keys advance together (`RangeSearches`) |
| Each key's rows were listed and thinned in a loop of their own, whose end was mispredicted | The loops run over a whole batch |
| A row tried its window's partners one by one | Both ends of the window are searched for. In long windows, a bitmap index of a second measure rules out 64 partners at a time (`BandBitmap`) |
| Listing pairs gave up at a busy key, and the batch was then searched again from both sides | A row that has a partner tries only unmarked ones, so the listing always ends. Without a second measure it marks whole windows |
| A mask travelled as 8 bytes | A byte for each of its bits, or else the word (`MaskCodec`) |
| Any ring got masks if there was memory | A ring without bounds gets none if 320 paths or more lead round it from a row |

| CPU seconds of the passes | Before | After | MB between shards, before | After |
|---|--:|--:|--:|--:|
| The third of the plans that we profiled | 27.3 | 23.2 | 357 | 149 |
| Another third | 30.1 | 23.9 | 252 | 130 |
| The last third | 39.3 | 33.2 | 604 | 262 |
| The first, with the launcher's compiler options | 34.3 | 25.9 | | |
| The `cards` night at scale 1, which we had not profiled | 4.7 | 3.0 | 20 | 5 |
| The `marketplace` night, likewise | 7.0 | 7.0 | 280 | 77 |

The varied night's thirds leave out its two unfiltered triangles. Each took 1.1 to 1.3 s and 196 MB with masks, which left 99% of its rows, and now takes 0.8 to 0.9 s and 2 MB. On 128 machines their masks had not fitted the memory. On 250 they would have.
All 2,000 answers were the same as before, and the other survivors differ by under 0.1%. The marketplace has 0.4% more.

| By itself | Gain |
|---|---|
| The first four changes | 26.8 s to 21.2. A first revision with a narrow band of amounts went from 1.35 s to 0.44, and one with only times from 0.19 to 0.11. Revisions with masks gained nothing |
| Short masks | A quarter of the bytes. They cost CPU time: sending 300,000 masks took 5.6 ms against 3.5. We take that for most of the difference between 21.2 s and 23.2 |
| Reading packed words in a loop without the case of mapped files | Nothing with the JVM's default options. With the launcher's, which keep untaken branches in the code, 29.6 s to 25.9 |

Short masks are a loss on one machine, and we kept one format all the same. In the large night the machines spent about 13 ns outside the executors for each byte sent, so there a mask's six bytes less should save far more than they cost.

## Wrong guesses

- **We expected to halve the time, and got 15 to 25%.** The mispredicted branches had hidden cache misses. The gathering of packed words is now the largest item, with a sixth of the time.
- We suspected the twins' sections, of which a shard has 4,000 at full size. Among 4,000 shards, a transfer of 0.1% of the rows took 194 µs against 57 among 16, and one of 3% or more took the same.
- We suspected the grid's planner of the gateway's load at the night's end. It planned a ring of eight for 250 machines in under 0.1 s.

## Masks until one cell is enough

Masks were used only while 0.5% of the layout's rows were left, which is 36 million at full size. A single cell holds about 7 million, so queries between the two needed a grid on all machines.
Masks now go on down to a million rows for each 32 executors, and 4 million at most. We replayed the plans that this concerns with a thousandth of those limits, once each.

| | Passes | CPU seconds | Queries with too many rows for a cell |
|---|--:|--:|--:|
| Before | 6,957 | 41.1 | 118 |
| Only for covering queries | 6,722 | 43.9 | 115 |
| **For all** | 8,131 | 45.2 | 47 |

The large night had about 110 grids. What a grid costs there was not measured, so that this pays is a judgement. It changes nothing below 200 million rows.
