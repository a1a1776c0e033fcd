# What many VMs showed that one machine had not

The tests passed on one machine. Then the night and the fuzzer ran on 64 one-core VMs ([figures](../../docs/performance.md)).

| Seen | Cause | Done |
|---|---|---|
| The ring of eight ran out of memory | The memory of its indexes was undercounted | Counted |
| Most workers idle during the night | Admission held joins back while slots were free | `36f64c9` |
| 1.26 times the estimate with no fault | Every long cell counted as urgent | See [placement](../decisions/placement.md) |
| Queries failed when a worker was lost | A key filter's broadcast had been cleaned before the retry needed it | `8a1032d`, with a test that fails without it |

## One wrong answer in 112,000

Of 112,000 fuzzed queries, 111,969 agreed with the reference (95,025 of them with rows), and 26 were undefined. Three shuffled less
than their estimate, because a `LIMIT` stopped early. One raised an overflow in an inferred filter (seed 17800787), as it later turned
out that Spark does too. **One gave a wrong answer** (seed 17603504), with sharing on, like [seed 621666](../checks/fuzzing.md) on one machine.

The cache of splits had two ways to keep a split with rows missing:

- It was a Scala `TrieMap`, which in 2.13.17 can lose an update while another thread iterates over it. A stress test of the map
  alone lost 65 in 9.6 million rounds. A lost update there left a split cached as empty.
- An eviction between a check and an update could revive a split without its first chunks.

Both are gone. The cache gathers a split privately and publishes it under a lock, and no `TrieMap` is left anywhere. The rows of a
resident table are also counted, and a copy that has the wrong number is scanned again.

The wrong guess was that a standard concurrent collection needs no suspicion. The link from these races to the two seeds is by
reading the code, not by replay. [102,000 queries have been fuzzed since](../checks/fuzzing.md), without a wrong answer.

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

Given enough memory, a cell of 02 takes about a quarter of that for each row. What pieces cost was the night's largest item at this size.

**Help that nobody needed.** Calm nights shuffled up to 1.30 times an estimate. Among other rounds, a round's cells begin at different
times, and the late ones passed for slow. In a crowd, a cell is now urgent only if more than a whole cell's work is left in it.

## 232 VMs, and then 246

The night on 232 was stopped after 1,140 s with 186 of 200 done. The workers were busy nearly throughout, so this was work and not waiting.
On 246, with more data, it [now takes 221 s](../../docs/performance.md).

| Seen | Cause | Done |
|---|---|---|
| The ring of five took 47,000 core-seconds | Pieces had a fixed size, so their number grew as the 2.5th power of the rows | [Sifting](../decisions/sifting.md): 14,300 |
| The ring of eight fell into batches, for minutes | The plan counted one tile for a folded piece, which has one for each atom | The same: 9 s |
| The family of 09 did not share | Its forecast, 16 million tuples, was over the gateway's room | A family of many risks the round; it fitted |

The wrong guess was that mending the cliff for four atoms had mended it for eight.

## 1,000 VMs

The cluster formed and loaded its data. The first shuffle made no visible progress in 80 s, and our budget ended the run.

- **The network gave way.** Above 256 machines these VMs open a tunnel to a peer only when they send to it. A shuffle opens a million within seconds, and
  dozens of machines were left without links to many of their peers. We did not get the workers' logs, so a fault of our own beside that is not ruled out.
- **We make that worse than it need be.** A cell fetches from every mapper, up to 128 at once. Tiles could be merged on a few machines first, or tables laid out by the routing's
  hash, so that a cell needs few mappers. Either would also spare a real network a million connections. Neither is built.
- **One step of generating stood still for two minutes,** with the executors nearly idle. That is Spark's network time-out at this patience, and one machine had lost links; we suspect a fetch from it.

The wrong guess was about the budget. Starting the machines took 37 minutes where we had reckoned with 28, and left no time for a second try.
The run should have been rehearsed on 500.
