# Profiling the layered night

## The problem

[Layered SQL](layered-sql.md) took as long as in DuckDB, where we aim for half. We believed that the time went to Spark's hash aggregate and sort in about 25 queries, and that an aggregate of our own would mend it.

We profiled the 200 queries of seed 43 at scale 24, cold, with async-profiler and Spark's event log. Unless it says otherwise, a figure is CPU seconds from one run on 12 cores of a computer with twice too much to do,
where the same query differs by up to a half between runs.

| | CPU seconds |
|---|--:|
| Spark's tasks, of which 14 queries have 545 | 687 |
| Reducing | 286 |
| Building the layout | 184 |
| The JIT compilers and other native threads | 257 |
| Checking and planning | 144 |
| The collector | 103 |
| All | 1,717 |
| DuckDB, on 16 cores | 1,643 |

## Plans that missed a mechanism we had

The worst queries were not slow in an operator. Each had fallen off a path that already existed.

| Query | Cause | Now | Tasks before | After |
|---|---|---|--:|--:|
| DISTINCT, two lookups in one table, then pairs | Few rows were dropped, so the tables were read again to fold the two lookups. That gave up grouping in place, for three shuffles of 13 million rows | A query that groups in place always reads its survivors | 146 | 57 |
| A chain over pairs, with `WHERE total >= 11000` | The analyser casts the constant, a cast can fail, and a filter that can fail forbids a stage. Each hop computed the pairs | Constants are folded before that test | 101 | 30 |
| Two rings over `row_number()` by a payment's id | The third copy went to a key of four columns, although two of them were a key already | A key that contains another gets no copy | 63 | Not timed alone |

In the reducer, a fifth of the time was in two loops that carry cycle masks between copies. One made three dependent cache misses for each row, and the other added a running total through memory. Each random access now has a loop of its own.
That was not timed alone either.

## A wrong guess about 32 cores

On a quiet machine of 32 cores those changes showed nothing: the night still took 102 to 107 s. We had guessed that cores stood idle there. They did not, but the same night took 2,600 CPU seconds.
The last 20 s belonged to eight queries that look millions of rows up in a small table.

In our profiles of such queries the hottest method was `BytesToBytesMap.safeLookup`, even for a table of 500 rows. It adds to two counters of the map at every probe, and all tasks of an executor share a broadcast map. We guessed that they take turns at one cache line.

| Option | |
|---|---|
| Let each task build the table, as a shuffled hash join does | A table of a million rows would be built once for each task |
| A hash join of our own | All kinds of join, and their generated code, for the sake of two counters |
| **Give each task a shallow copy of the map** | The keys and rows stay shared. It needs reflection, and a table of another kind is left as it is |

Only the last was built (`97da870`). **It showed no gain, and was removed.** On 32 cores the night took 94 and 84 s with it, and 87 s in a run without it between those two. The time is less than before because of
other work of the same day, the launcher's flags for a cold compiler among it, so we cannot say what the mended plans add to it.

## What gained nothing

**An aggregate by runs** (`42c6531`, removed in `9b237ba`). A shard has each key's rows side by side, so a group ends with its key. The operator held 512 groups at a time, gave a long run's overflow to Spark's aggregate, and merged
the branches of a union in the layout's order. It gave no wrong answer in 2,900 fuzzed queries. But it stands outside Spark's generated loop, and copying each row in and out cost what the cache misses had.

| CPU seconds of tasks, each pair side by side | Spark's aggregate | By runs |
|---|--:|--:|
| Three queries over pairs and traces | 126 | 117 |
| Five times a DISTINCT, a lookup and an aggregate | 49 | 46 |
| The same, with Spark's two-level map turned off, and no copies around our DISTINCT | 39 | 41 |

**Constants kept out of the generated filters** (`fc95d06`, removed with it), so that similar queries share a class. The second compiler took 342 and 358 s with it, and 342 s without.

| The night on 32 quiet cores, before that other work, one run each | Seconds | CPU seconds |
|---|--:|--:|
| With neither | 102 | 2,583 |
| With both | 107 | 2,625 |
| Shared filters, and no two-level map | 103 | 2,619 |
| The third, with the whole heap at once and no stage numbers in the generated classes' names | 102 | 2,484 |
| The third, with 16 queries at once | 101 | 2,378 |
| The third, with the parallel collector and a first heap of 20 GB | 96 | 2,323 |

The parallel collector may be worth having, but one run does not show it, and its full pauses were not looked at.

## What is left

- **Begin here.** In the one profile taken on 32 cores, `LongArray.zeroOut` had 197 of 1,950 CPU seconds, five times as much as any other method. It clears the slots of Spark's hash maps, and hardly showed on 12 cores. We do not know its callers or the cause.
  Building the layout took 293 s there.
- A large stage costs about 1.5 µs a row in Spark's operators, and its profile is flat: strings, decimals, casts to a date and copies of rows each have a few percent. Only operators that work on the layout's columns would change that.
- A lookup of a million rows by the layout's own key goes through a grid, and the aggregate above it then needs a shuffle. Both sides already lie in the same shards.
- Scratch space was not measured again.
