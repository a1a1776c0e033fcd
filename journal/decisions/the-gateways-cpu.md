# The gateways' CPU time in a cold night

## The problem

In the small securities race the gateways took 0.9 s of CPU time for each query, against an aim of 0.1, and the first result came after 21 to 30 s, against an aim of 10.
A day's work on the cold start had also raised the gateways' CPU time by 5 to 15%, and nobody knew why.

Every figure here is from 3 local machines of 2 cores, confined to 6 cores of a busy computer, without a class archive. The night is the securities night at scale 2, which is nearly all fixed cost.
A new cluster ran 150 queries, then 150 others, then 900 more. **Equal runs differ by a tenth in CPU time,** and all processes rise and fall together, so we also give the active gateway's time over the executors'.
Parts of a process's time are async-profiler's samples. DuckDB confirmed all answers of two cold securities nights and one marketplace night after the changes. The other nights were not checked.

## The result

Cold nights of `04033450` and `9a13e056`, in turn. The second also has two changes to the executors' flags.

| | Night, s | First result, s | Active gateway, CPU s | Standby | Executors | Spark's tasks |
|---|--:|--:|--:|--:|--:|--:|
| Before | 61.5, 62.7 | 36.5, 35.9 | 125, 133 | 51, 52 | 129, 129 | 592, 588 |
| After | 53.0, 52.7 | 31.1, 29.7 | 120, 126 | 6, 5 | 120, 126 | 451, 460 |

So the gateways together take 29% less, and nearly all of that is the standby's. The active one's gain is within the noise while it is cold, and shows in later nights, below.

## The standby

[A standby's warm-up](warming-up.md#the-warm-up) was to end when a query comes. But queries come only to the active gateway, so the standby planned all its 30 rounds beside the night, on an executor's cores.
That took 46 to 54 s of CPU time, which is about what the race had lost.

| Option | |
|---|---|
| One round, as before the warm-up | A takeover would begin in cold code |
| Ask the active gateway whether it is busy | A new request, and it would hold back a standby that has its machine to itself |
| **After the first round, wait before each until the machine was four fifths idle for 5 s** | On a machine that is always busy the standby stays at one round |

Our computer was never that idle, so we saw the standby wait and did not see it go on. Its reading of the load agreed with the kernel's.

We also suspected the active gateway's first round, which runs beside a night that comes at once. Without any warm-up the same nights took 54.1 and 55.1 s, the first results 31.8 and 32.9 s, and the active gateway 123 and 124.
So it costs nothing that we can measure.

## Work that every query in flight did at once

A layout's counts of partners and values, its small tables and a batch's demand for [facts](facts.md) were each meant to be computed once. They lay in concurrent maps and a volatile field, which keep the first answer but stop nobody from computing it.
All queries in flight wait for the layout and are released together, so all found them missing. A count of partners is a job that brings up to 8 million keys to the gateway, and the demand goes through every query of the night.

`Memo` now lets one compute while the others wait. Guava's loading cache would not do: its waiters cannot be interrupted, and they get the first one's failure, which may be only that query's cancellation.

| By itself, in a cold night | Before | After |
|---|--:|--:|
| Counting the demand, CPU s | 3.5 | 0.3 |
| Spark's tasks | 580 to 604 | 461 to 472 |
| The same at scale 8, one run each | 548 | 532 |

The waste grew with the queries in flight, of which this cluster starts 10 and one of 250 machines 157. We have not measured it there.

## Smaller changes

Samples of the active gateway in the second night, of 44 s in all before. The later run also had the late second compiler of the next section, which blurs these differences.

| Change | Before, s | After |
|---|--:|--:|
| Results go to a remote client in groups, and its replies come back so. Each call is planned as a statement | 5.2 | 3.4 |
| A query's scans are read once less, and a lookup's keys are found once for each host | 1.8 | 0.8 |
| The lookups alone, in all readings of the scans | 1.4 | 0.4 |
| `SweeperThreshold=5`. By default Java 17 sweeps whenever 1.2 MB of compiled code has changed | 1.4 | under 0.1 |
| Log4j's basic selector, which walks no stack for a new logger. All walks of stacks | 0.6 | 0.1 |

The first two changes together took the gateway from 242 to 197 s for the 900 queries, beside executors that took 178 and 174, and the client from 21.5 to 14.0. That is one run each.
A result that waits for its group keeps its turn, so it waits 0.3 s at most, and only until a third as many have gathered as are running. An embedded night's results go at once.

## The compilers' flags, which lost again

The compilers take a quarter of the cold gateway's time, and code that collects profiles is slow. Each cell is the active gateway's CPU seconds, and in brackets those over the executors'. Rows compare only within their group. The last also had the two flags above.

| Flags | Cold, 150 queries | 150 more | 900 more |
|---|--:|--:|--:|
| As they are | 123 (1.00) | 46 (1.41) | |
| Only the first compiler | 84 (0.75) | 51 (1.39) | |
| | | | |
| As they are | 118 (1.05) | 56 (1.44) | 242 (1.36) |
| No profiles, no traps, and 40 times the calls before the second compiler | 108 (0.83) | 53 (1.22) | 260 (1.44) |
| | | | |
| As they are, with the groups of results | 112 (0.96) | 51 (1.22) | 197 (1.13) |
| No profiles and no traps | 100 (0.79) | 47 (1.22) | 227 (1.26) |

After two short nights we were about to keep the late second compiler. The long night shows that what it saves is lost again within a thousand queries. A real night has 2,000, so **none was kept,** though each would flatter the small race.

## Leads that were small

| Lead | Samples |
|---|---|
| Generated code, compiled again for each literal | 0.4 s on the cold gateway and 0.5 on an executor |
| Loading classes, even without the archive | 2.8 s of the cold gateway's 114 |
| Asking the other supervisor about a quarantine | Under 1 s in the gateway's HTTP threads |
| HDFS's client on the gateway | 1.3 s cold and 0.3 warm |
| `InputCounts` | Under 1% of the queries' wall time at scale 8. Its scans may matter more at full size |

## What stands in the way

**Both aims are missed.** A warm gateway takes 0.22 s for a query and a cold one 0.8. Nothing here changes what grows with the executors, so [the estimate for 250 machines](the-gateways-load.md#securities-on-250-machines) falls only by about 0.05 s, and stays near 1.5.

- **Planning alone is above 0.1 s.** In a night of 900 queries, sampled under the late second compiler, the planning threads had 111 of 192 sampled seconds. Spark's analyser had 21, and opening a plan twice 12. Rules are many and none is large.
  Keeping the opened plan from the check would save 3%, but it holds stages that a run changes. A heap of 4 GiB also keeps too few of 900 plans, and analysing the others again took 7 s.
- **A night of 150 queries costs a new JVM 120 s and a used one 50.** Most of the difference is interpreting and compiling, and flags only move that to later. Only time to warm up removes it.
- **Three steps wait for each other before the first result:** roughly 10 s of checks and 11 s of layout, which leaves 9 s for covers, facts and first reductions, on these 6 cores. With a warm cluster and its layout standing the first result comes after 5 to 8 s.
