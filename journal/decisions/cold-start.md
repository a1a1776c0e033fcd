# The cold start of a night

## The problem

On 32 cores at scale 24, half of a short night passed before its first result. [the-first-result.md](the-first-result.md) had left it there. `bench/run cold` now prints the busy cores by second and by kind of thread.
This is a layered night of 40 queries, which took 30 s and 680 s of CPU time.

| Seconds | Step | Busy cores | CPU time |
|--:|---|--:|---|
| 0 to 2.5 | The JVM and Spark start | 3 | 8 s |
| 2.5 to 5.5 | The checks | 20 | 40 s of planning, and 18 of compiling |
| 5.5 to 7.7 | The last checks, and the design | 12 | 10 s of census |
| 7.7 to 17 | The building | 28 | 150 s, beside 40 of other tasks, 30 of compiling and 22 of collecting |
| 17 to 21 | The first reductions | 27 | |

The cores are busy from the eighth second on, so only less work helps there. The work before the first result is about 450 s, which is 14 s of all cores. A first result in 10 s
needs a layout that costs half as much, or queries that do not wait for all of it. **We reached neither, and the first result still comes after 19 to 21 s.**

## The JVM's flags

These are cold layered nights on a virtual machine of 32 cores that ran nothing else. The variants took turns, every run is shown, and the answers were not checked.
A star marks a run in which the host delayed the cores by more than 4% of their CPU time.

| 60 queries at scale 2, which is nearly all fixed cost | Seconds | CPU | First result |
|---|--:|--:|--:|
| As before | 20.1, 22.5\* | 325, 331 | 14.4, 16.3 |
| **Five times the calls before the first compiler** | 18.1, 18.2 | 290, 291 | 13.4, 13.2 |
| 6 compiler threads in place of 15 | 23.6\*, 19.3 | 455, 382 | 18.1, 13.7 |
| Both | 22.4, 20.0\* | 378, 337 | 15.7, 13.9 |
| Both, and a larger code cache that is swept less | 17.8, 16.7 | 315, 308 | 13.3, 12.4 |
| Both, and ten times the calls before the second compiler | 18.8, 17.9 | 328, 314 | 13.7, 13.0 |
| The same, with **no profiles of branches, calls or casts** | 16.2, 14.4 | 246, 220 | 11.7, 10.2 |

| 40 queries at scale 24 | Seconds | First result | Building |
|---|--:|--:|--:|
| As before | 45.0\*, 30.4, 31.7 | 31.2, 21.3, 21.6 | 12.9, 9.3, 9.1 |
| With the three changes that failed, a longer training run and a quicker `ColumnPacker` | 39.4\*, 30.0, 32.0 | 24.8, 20.4, 21.7 | 10.5, not noted, 9.3 |
| Those, and **the heap touched at the start** | 37.6\*, 29.5, 30.7 | 27.2, 20.3, 21.2 | 11.0, 8.1, 8.6 |
| The third line, with Spark's lock on the settings | 32.2, 29.4, 30.3 | 21.3, 20.0, 20.5 | 9.0, 8.1, not noted |
| The third line, with **no profiles** | 29.3, 31.5, 28.4 | 20.2, 21.0, 19.1 | 8.4, 8.9, 7.8 |
| The third line, with a third of the calls before the first compiler, all compiler threads from the start, a larger code cache, early tenuring and regions of 32 MiB | 35.7, 35.6, 33.9 | 25.7, 24.9, 24.3 | 8.6, 8.7, 8.2 |

`night` has the three changes in bold. They were not timed together on 32 cores. Other commands, gateways and executors have none of them.

- **The thresholds.** We expected earlier compiling to help, since cores were idle. It made the checks 3 to 4 s longer, which is what led us to try the opposite. The first compiler
  never used more than one core, however many threads it had.
- **No profiles.** We had feared that the optimising compiler would make slower code without them. On 4 cores, 15 queries of the cards night, each run 16 times with `--no-share`, took 404 s of CPU time without profiles
  and 449 with them. Tasks took 132 and 145 s of that, and the shards 73 and 75. The whole cards night took 216 and 234 s. Each is one pair of runs side by side, whose answers were equal. No night of an hour was timed.
- **The heap.** Touching 29 GiB took 0.6 s, and shortened the building by about as much, so on this machine the gain is within the noise. On a virtual machine that gives free memory back to its host, a first touch cost 2 s of CPU time
  for each GiB. Threads that allocate side by side then wait for the same huge page, and we expect a larger gain there. That is reasoned: a test on 4 cores showed only 1.5 GB/s against 1.2.

## What failed

These three gained 0.4 s in one pair of runs and lost 0.3 s in the other, so none was kept.

| Change | Why we expected a gain | What we found |
|---|---|---|
| A class archive for each build, with our own jars | About 1,500 of our classes are loaded from jars | Java 17 does not archive serialisable lambdas, and Scala's all are. About 7,500 are made before the design ends, whatever the archive has. It would add a minute to each build |
| A census of a few chunks during the checks | Most of the census runs in cold code | The design ended no sooner |
| A concurrent map for the session's settings | It was the lock that planning threads waited for most, on 4 crowded cores | No difference on 32 idle ones |

We also looked for copies that too few queries use. In the layered, marketplace and cards nights, nearly every copy of a large table served three joins or more, and nearly every column was read.

## Smaller changes

None was timed by itself. The archive's training run has a night with windows, subqueries and recursion. `ColumnPacker` copies a batch's longs at once, and plain strings without an array for each.
The trial of covering queries samples 2 splits of a table where it read 32, and repeated keys are found by the radix sort. Both of those run beside the building.

An archive is silently ignored once its checkout has been copied to another path. Remove `target/archives` and `target/dist` to have it made again.

## What is left

The builder's profile is flat: Spark's Parquet reader has a tenth, and no method of ours has more than 7%. So the next step is to build less. On one machine a second or third copy could begin
with only its key, its order column and its twins, and fetch any other column from the first copy when a query first scans it.
