# Running, and checking, a night that is too large to repeat

The full size is 6 billion transfers on 250 eight-core machines, which we can have once, for under half an hour. Earlier large runs were
driven by hand. One ended with no logs to learn from ([1,000 VMs](../measurements/first-run-at-scale.md)), and none above 24 million transfers had its
varied night checked, since DuckDB did not get through it. [bench/large-runs.md](../../bench/large-runs.md) says what
`bench/run large` does about that. Figures here are of `167f65e` unless they say otherwise, and are single runs on 4 eight-core VMs, with a fifth for the gateway; their records are in
`bench/results/` of `9338e7d`.

## Checking without the tables

DuckDB needs the rows around some accounts. They could come from three places.

| Source | Verdict |
|---|---|
| The store, by `WHERE src IN (...)` for each hop | Not built. It would spend the cluster's minutes, and trust the store and the scans that are under test |
| `tidemark.sql` in a local Spark | Not built. `generate` takes 16 core-microseconds a transfer with its writing, and a ring of eight needs eight passes |
| A second implementation of the generator, in one Java file | Chosen. A row is a function of its number, so a returned tuple is rebuilt at once, and a neighbourhood takes one pass for each hop. It needs no cluster. A test holds it against Spark's files, row for row |

The first version computed both ends of every transfer in a pass. We had guessed 40 ns a row, and at 6 billion it took over 200: the
first pass was not done after four minutes on eight cores. A pass now looks two draws up in bitmaps of 2 MB first, and takes 32 s.

**The sample** is every row whose origin is below a bound, chosen to leave at most about 400. Rows drawn at random from a result could show
a wrong row, but never a missing one. It is drawn by two plain scans of all results, in 21 s for 2,000. It took 3.5 MB, and its 800,000 rows at most would take about 20.

| Transfers | Checking 2,000 answers on one eight-core VM | |
|--:|--:|---|
| 96 million | 71 s | The real night |
| 768 million | 277 s, in 8.5 GB | With the smaller night's sample, so only the time counts |
| 6 billion | 340 s for the neighbourhoods | Likewise, and stopped in the last hop. The planted rings should take 12 minutes more, by the 100 s that they took at 768 million |

Since those runs, a query joins only the planted rings of its own shape. That gain has not been timed at the larger sizes.

**What it can miss.** Of the 7.8 million rows of the 2,000 results at 96 million, 148,000 were compared exactly, and 1.06 million planted ones
by a digest or a bound. So it notices one missing or doubled row if that is planted and in a list, or among those compared; the test shows each
case. It is meant for faults that repeat, such as a lost slice or a filter that drops too much. One stray row elsewhere will probably pass.

- 888 of the 2,000 answers are aggregates that were only bounded from below. `--neighbourhoods` takes more, but all of them needed over 24 GB.
- Sums by channel and the two plain triangles have no origin, and are never compared exactly.
- An origin whose next hop has over a million transfers is given up, and so are the later origins of a hunt that has had 100,000. Paths
  through the merchant are followed, but the busiest accounts are seldom origins.
- `results_digest` covers every row, but only tells whether two runs agree.

## What rehearsing found

| Seen | Done |
|---|---|
| A load failed with `STORAGE_UNAVAILABLE` while every disk had 1 GB free. A DataNode reserves a whole block of 128 MB for each open file, and eight writers with three copies each make that 3 GB | `dfs.blocksize = 32m` in the cluster's file. The same load then passed |
| That failure would have cost the generating again | Each step leaves alone what exists |
| The generated files, the first 89 days and the store would be three copies of the tables, 5.9 GB of a machine's 8 | Each step deletes what it has read |
| Two of seven VMs were taken away in one night, one of them the benchmark's own, and its record with it | Nothing. The record is safe only once the operator has collected it |
| An analyst's waits came out as 0.0 s, since an answer of several lines passed for several answers | An answer ends at its bracket |

It also caught a regression. With `0a39514` the 2,000 took 419 s against 263, and twice the executors' CPU time; `1d9a0bf`, in which similar queries
start from one reduction again, took 234 s. The two later runs have the same `results_digest`.

## Steps that separate commands take

The first version was one process whose limits added up to 42 minutes. The machines can be held for about half of that, take commands of ten minutes at
most, and must be restarted between the load and a cold night.

| Option | Verdict |
|---|---|
| The same process, with smaller fixed limits | Not built. A night that needed 610 s would be stopped although loading had saved three minutes |
| One deadline for the whole run | Not built. A slow night would leave no time to draw the sample, and so nothing to check |
| A schedule of 22 minutes, in which a step may use what earlier ones have left over | Chosen. The record holds the time spent, and the latest load's key says what the cluster has, so any command can go on |

`busy_fraction` was first measured by the gateway asking every executor for its CPU time every 5 s. It now rides on the heartbeats, which need no further message.
In a local rehearsal night.json counted 112 CPU seconds, and the monitors 115 over a period that also held the append.

A census after the night cannot tell a machine that was lost halfway from one that was lost too late, and the window is short: in that rehearsal half of the
results were out after 87 s, and all after 107. So `await halfway` fails once the night has ended, and the record says when each worker's monitor fell silent.
Another rehearsal took a failed step again, and `await` at once reported the old failure. A command now sets the failures of its steps aside when it begins.

## The full size on paper

A machine has 24 million transfers at full size, as in the rehearsal, so most of its bytes were simply measured.

| For each machine | GB | From |
|---|--:|---|
| Generated files, in three copies | 2.4 | 33 bytes a transfer, with the other tables |
| The same while day 90 is set aside | 4.6 | Measured, and **the peak of the 8.3 GB** that the store's disk has. Open files reserve 0.8 more; `generate` reserves 3, but starts on an empty disk |
| The store, in three copies | 1.5 | 21 bytes a transfer; 125 GB in all |
| A night's results, in three copies | 0.13 | 1.7 bytes a transfer: 490 million rows and 10 GB in all. The largest result has 100 million rows |
| Scratch | 3.5 | Measured, with the layout and the triangles at 5 and 9 copies |
| Scratch at 250 machines | 4 to 8 of 16 | The triangles then make 9 and 12.6 copies, at 7.7 bytes a row: 1.7 and 2.3 GB to send, and as much again if a cell spills |
| Sent in the night | 11 or more | 7.9 measured. Here a quarter of the rows stay on their machine, and there almost none; the triangles grow too |

**What is likely to break at 250 machines,** most likely first. None of this is measured there.

1. **The gateway's CPU.** It took 344 ms a query with 4 executors. At 0.3 to 2.3 ms for each further executor that is 0.4 to 0.9 s, or 100 to 230 s of
   all its eight cores, and what runs on one thread cannot use them.
2. **Work that one task does.** The workers were busy for only half of the night, and no result came in its first 90 s. A reduced query that one core joins
   at 96 million has 62 times the rows at full size, and a plan must spread it.
3. **The triangles' cells.** The cross-border triangle would give each machine 300 million rows, against 216 million here, where the least free memory was 5 GB of 32.
4. **A lost worker rebuilds the whole layout.** Here that night took 362 s against 263, with a quarter of the cores gone; its layout rows doubled.
5. **The NameNode and small files.** A result that is written by many tasks makes as many files, each synced on three machines, and `generate` renames 6,000
   files one at a time. The limits for generating and loading are guesses.
6. **Starting.** Every machine needs 420 MB of jars, and one that never comes up would hold `wait` to its limit, unless `--least-workers` is given.
   Among 250, some will probably also be lost unasked.
