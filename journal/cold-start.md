# The cold start of a night

## The problem

The night of `bench/batch.py` over 6 million transfers took 24.8 s, where it had taken 15.3 s at `d414503`. We sampled it with async-profiler and laid the samples out by second.
Before the first result, everything came one after another: the JVM's start, checking, a greeting and six sampling jobs, the layout, the covers, and the first reductions. Each was
the first of its kind in that JVM.

The surprise was in the layout's threads. Of their 170 core-seconds, 126 were spent in code from HotSpot's *first* compiler. That code counts every branch and call, and 32 threads that
update the same counters are slower than one. A loop stayed there while the second compiler worked through Catalyst's methods. It also went back there each time that a branch was taken for the first time:
`CandidateRows.take` did so four times in four seconds.

## What we changed

- **Tables are sampled while the batch is checked,** side by side, each time that the expected joins have doubled (`TableSampler`).
- **Executors warm up meanwhile.** Four threads lay out 160,000 random edges and reduce five rings (`ReducerWarmUp`). It stops when the real layout comes.
- **A dense self-join with no filter or bound is not reduced,** and does not wait for the layout. The plain triangles had spent 10 to 15 core-seconds each to drop 1% of their rows.
  The rule goes by the sample's rows for each key (`ReductionPlanner.isTooDense`). It does not see rows without partners, and leaves those to the grid's key filters.
- **The launcher has an embedded night count no branches or calls,** and has the engine's loops compiled first.

## The options, measured

One machine of 32 cores, embedded and cold, one run each, in turn. Only the total of the result rows was compared. An earlier round on a disturbed host took up to half as long again, with the same winner.

| | 13 texts, 6 million: seconds | Core-seconds | Varied, 24 million: seconds | Core-seconds |
|---|--:|--:|--:|--:|
| `d414503` | 14.3, 13.8 | 260, 246 | | |
| None of the four changes | | | 30.8 | 687 |
| The first three | 16.5 | 351 | | |
| And the engine's loops compiled first (`BackgroundCompilation,false`) | 15.5 | 302 | 26.2 | 573 |
| The same without the warm-up | 17.4 | 335 | | |
| The same, reducing the plain triangles | 17.3 | 333 | | |
| The same with a heap that is touched beforehand | 17.2 | 338 | | |
| The same with no speculation (`PerMethodTrapLimit=0`) | 14.4 | 262 | 23.7 | 512 |
| **The same without counters for branches and calls** | **13.3** | **215** | **22.7** | **456** |

So the changes to the engine alone did not meet the aim, and the flags would probably have helped `d414503` too.

Without those counters the second compiler knows less. On two cores of a busy machine, ten more warm runs of three reference queries cost 1.09, 0.96 and 1.01 times the CPU time, once each.
So only `night` gets the flags. A cluster's executors live long, and have not been measured with them.

The varied night at 96 million transfers took 107.6 s without the flags and 117.9 s with them, in one run each, the second on a disturbed host. So they may cost a long night more than they save.

That night ends long after nine tenths of its queries. In a run of a quarter the size, with a quarter of the heap and cores, the last was the plain triangle. It started after 56 s of 90, waited 13 s for its turn, and was joined out of core.

## What we did not do

**Building the layout while the batch is checked** would hide the most on a large cluster. But a layout gives its estimate before its rows move, and a late query that joins another table would have it built twice.

**Archiving our own classes** would save about a second of linking, and cost every build a training run. Scala's lambdas are serialisable, and Java 17 archives none of those.

The layout's building is no cheaper than it was once it is warm, and it is still built again whole after a loss.

## Wrong guesses

- We expected the order of the steps to matter most. It was the compilers.
- Compiling the engine's loops first was to cure the contention. It gave one second, since each deoptimisation still waits for a compilation of a few tenths of a second.
- The first rule for dense joins used the forecast of keys that sizes the layout. That errs threefold on purpose, and the rule never applied.
