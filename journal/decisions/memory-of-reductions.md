# The memory of reductions at full size

## The problem

On 32 machines with 24 million transfers each, the executors were 45% busy. We had suspected the gateway, Spark's scheduler and the window of queries. The records say otherwise:

- After the first result the gateway used 0.4 to 3.7 of its 8 cores, and the window was always full.
- For 130 of the 240 s in which results came, 8 to 47 reductions were waiting for memory for their bitmaps, and up to 9 for masks.
- In most periods of 10 s the busiest machine had 6.5 to 7.9 of its 8 cores used or stolen, while the mean was 3.6 to 6.5.

Every reduction borrowed a whole bitmap for each copy of each atom, from its start to its end. A watchlist query that touches a few thousand rows took as much as a covering query, and waited behind it.
With 47 million transfers on a machine, only 7 to 15 would have run at once.

## Options

| Option | Verdict |
|---|---|
| More memory for bitmaps | It had been doubled once. The triangles' cells need the rest of the heap |
| Admit by a forecast, and never wait again | Not built. A hundred rings without time bounds would all become dense together, and fill the heap |
| **Lists for few rows, a small loan first, and a second wait for those that outgrow it** | Kept |
| **A loan for bitmaps that shrinks as the atoms do** | Kept |

A set with at most one in 64 of a shard's rows is a sorted list. Messages and survivors are the same, byte for byte. A small loan is 1/2,048 of the working memory, and may grow to four times that.
Small loans have an eighth of the working memory, on top of the earlier budgets. Neither these figures nor the 64 were raced.

A reduction that has borrowed for masks never waits for bitmaps, since a holder of bitmaps may be waiting for those masks. It overdraws the small loans instead, which holds later reductions back.

## Measured

A varied night of 600 queries over 6 million transfers, on 4 cores of a busy computer. Shards had 1.5 million rows, and the loans had 87 bytes for each transfer, as on a machine of 32 GB with 47 million.
One process has no network, so we counted what is borrowed, and **the gain in time on a cluster was not measured by itself.**

| | Reductions that borrow for bitmaps | Their loans times their passes, in bytes for each transfer |
|---|--:|--:|
| Before | 610 | about 9,500 |
| With small loans | 141 | at most 4,690 |
| And with shrinking loans | 141 | 1,953 |

| CPU seconds of the passes | Before, one run | After, two runs |
|---|--:|--:|
| 27 covering queries | 26.5 | 29.2, 25.5 |
| 215 of their members | 3.0 | 2.9, 2.2 |
| 366 others | 31.2 | 32.7, 30.9 |
| The two costliest others | 4.7 | 7.3, 8.9 |

We had expected lists to save 15% of the CPU time, and they save next to none. The two costliest were then the unfiltered triangles. We take their loss for the compiler's warming up: in a warm JVM, such a triangle
over 1.5 million rows took 0.87 and 1.02 s before, and 0.86 and 0.94 s after, each the best of three.

**A mistake.** The size of a small loan first came from the queues, which a member inherits from an earlier generation. `InheritedShardsTest` gives each generation another budget, so an old and a new member disagreed on
whether to wait, and numbered their steps differently. The size now comes from the reduction's own generation.

## What else grows with the data

| | At 6 billion transfers on 128 machines | Done |
|---|---|---|
| The layout | 2.4 GB of a machine's heap, of which it may have 8 | Nothing |
| Masks | Allowed up to 1.8 times the table's rows. Useful ones had 0.95 times at most, and only the unfiltered triangles had more | Nothing |
| A single cell of 300 MB | If survivors grow as the data, about 230 of 2,000 queries would need a grid on all machines, where about 60 had too many rows at 768 million | Its limits, and the rows at which a reduction stops, grow to four times between 32 and 128 executors. This is arithmetic, and was not timed |
| The layout's sample | Two rows of each of 4,096 shards, one of them the earliest row of a key | The rows are taken from the middle of each stretch |

## Still open

A reduction stays on the generation in which its query began, also while it waits for memory. So a machine that has become slow sets the pace long after its shards have moved. Among 128 machines,
one becomes slow about every half minute. Starting each reduction on the latest generation is the next thing to try.
