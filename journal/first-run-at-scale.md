# What 64 VMs showed that one machine had not

The tests passed on one machine. Then the night and the fuzzer ran on 64 one-core VMs ([figures](../docs/performance.md)).

| Seen | Cause | Done |
|---|---|---|
| The ring of eight ran out of memory | The memory of its indexes was undercounted | Counted |
| Most workers idle during the night | Admission held joins back while slots were free | `36f64c9` |
| 1.26 times the estimate with no fault | Every long cell counted as urgent | See [placement](placement.md) |
| Queries failed when a worker was lost | A key filter's broadcast had been cleaned before the retry needed it | `8a1032d`, with a test that fails without it |

## One wrong answer in 112,000

Of 112,000 fuzzed queries, 111,969 agreed with the reference (95,025 of them with rows), and 26 were undefined. Three shuffled less
than their estimate, because a `LIMIT` stopped early. One raised an overflow in an inferred filter (seed 17800787), as it later turned
out that Spark does too. **One gave a wrong answer** (seed 17603504), with sharing on, like [seed 621666](fuzzing.md) on one machine.

The cache of splits had two ways to keep a split with rows missing:

- It was a Scala `TrieMap`, which in 2.13.17 can lose an update while another thread iterates over it. A stress test of the map
  alone lost 65 in 9.6 million rounds. A lost update there left a split cached as empty.
- An eviction between a check and an update could revive a split without its first chunks.

Both are gone. The cache gathers a split privately and publishes it under a lock, and no `TrieMap` is left anywhere. The rows of a
resident table are also counted, and a copy that has the wrong number is scanned again.

The wrong guess was that a standard concurrent collection needs no suspicion. The link from these races to the two seeds is by
reading the code, not by replay. [102,000 queries have been fuzzed since](fuzzing.md), without a wrong answer.

## The second visit, with families

The night now finished on 64 VMs, in 156 s. The next night, with the same data, took 483 s.

**A cliff in memory.** The planner's two best grids for the ring of four were close, and another sample tipped it to 16 folded cells,
to be joined piece by piece. A folded piece has a tile for each atom, and each tile was reckoned with the indexes of all four atoms.
So a piece seemed not to fit, the reservation was *halved* until it was granted, and the join fell back to every combination of
batches, whose number grows as the fourth power of the shortfall. Cells took 124 to 392 s. Thread dumps showed indexes being built
over and over; the first guess, from a single dump, was an endless loop in the new hash table.

A batch is now reckoned by its own atom's index, and the reservation shrinks in sixteenths. One such cell on one core:

| Seconds | Before | After |
|---|--:|--:|
| 03, 7.6 million rows in 600 MB | over 100, stopped | 28 |
| 02, 24 million rows in 1 GB | 60 | 28 |

Given enough memory, a cell of 02 takes about a quarter of that for each row. What pieces cost is the night's largest item at this
size, and the next thing to mend: `Index.rowBytes` overstates what indexes take, and neighbouring pieces index the same tile again.

**Help that nobody needed.** Calm nights shuffled up to 1.30 times an estimate. Among other rounds, a round's cells begin at different
times, and the late ones passed for slow. In a crowd, a cell is now urgent only if more than a whole cell's work is left in it.

## 232 VMs

The night was stopped after 1,140 s with 186 of 200 done ([figures](../docs/performance.md)). The workers were busy nearly throughout, and no
query failed, so this is work and not waiting. None of the following is mended.

| Seen | Cause | Next |
|---|---|---|
| The ring of five took 47,000 core-seconds, 14 times as many as for 3.6 times fewer rows | Pieces have a fixed size, so their number grows as the 2.5th power of the rows | Fewer bytes for a row; stream the first atom; drop rows that meet nothing before cutting pieces |
| The ring of eight fell into batches | Probably as before: the plan counts one tile for a folded piece, which has one for each atom | Size pieces by their real tiles, and never plan on batches |
| The family of 09 did not share | Its forecast, 16 million tuples, was over the gateway's room. From smaller runs we would expect 1 to 2 million | With many members, risk the round; or split the family |

The wrong guess was that mending the cliff for four atoms had mended it for eight.
