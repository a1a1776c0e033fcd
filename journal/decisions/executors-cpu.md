# The executors' CPU time on a cold cluster

## The problem

In the small race a securities night costs the executors about 1,000 s of CPU time, or 100 ns for a row and query, and a full-size night allows 30. We profiled four nights at scale 12 with async-profiler, on three or four
local executors of 3 cores and 3.6 to 5 GB. They shared 8 cores of a computer whose load was 100 to 300. **Every figure is one run,** and the same work varied by about 8%. Counts of rows do not vary.

| Executors' CPU seconds at `04033450` | Securities, 200 queries | Marketplace, 50 | Cards, 91 |
|---|--:|--:|--:|
| Cold | 245 | 412 | 771 |
| The same night again | 81 | 196 | 461 |
| That for each row and query, ns | 34 | 330 | 850 |
| Of the cold run: the compilers | 47\* | 68 | 104 |
| Code that the optimising compiler had not reached | | 108 | 193 |
| The collector | 15\* | 47 | 79 |
| Building layouts, also of stages | 23\* | 43\* | 63 |
| Reduction | 29\* | 60\* | 58 |

\* From another cold run, of 213 and 431 s. The main tables have 12, 12 and 6 million rows.

No method of ours had more than 3%. So there were two things to gain: the JVM's own work, and the few queries whose plans went wrong.

## Plans that went wrong

We found these by sorting the reports by the rows that each query moved, and reading their notes.

**A union's computed branch lost the key that mattered.** A hop that unites two tables and keeps each payment's latest version is a union with a small computed branch. That gets at most three copies, by its most used keys.
A lookup by currencies in a tiny table counted for each hop, though the union's stored branches have no such copy, and so could never meet it. The sender's copy was left out, no hop was linked to the next, and nothing was thinned.
Now a key counts only if all of the union's branches can have it.

| Layered, 60 queries, four executors | Before | After |
|---|--:|--:|
| The rows that this one query moved | 43.8 million | **27,000** |
| The night's CPU seconds, cold | 426, 430 | **293** |
| The same night again | 178, 170 | **90** |

The "after" has all the changes of this page, and the "before" had the JVM's options on some executors. Another night of 240 layered queries, embedded, had no such query afterwards. We did not run it before.
One of its queries, a trace through four groupings from all senders, ran out of a heap that we had cut to 11 GB. We did not find the cause.

**The same query then went back to the files,** since a fold would read each table once. But its hops were unions with different filters, so each read its own, row by row: 35 of the night's 178 s. The files are now priced for each source.
With the first cure no query of these nights comes to that choice, so this one's gain was not measured.

**Witnesses were reduced for nothing.** A stage is thinned by a lookup from its readers' rows. If the layout lacks the stage's key, that lookup is dropped, and the budget of its witnesses went with it.
One cards query thus ran its whole reduction twice, at 5.8 s each, which was a tenth of that night's reductions. Such witnesses are now only sampled, and that query's reductions take 6.7 s for 11.2.

## The JVM's options

To meet the same load, the variants ran at once, each on one executor of one cluster. Shards move between the two nights by the executors' speeds, so we compare warm figures only where the shares were equal.

| Marketplace, CPU seconds of one executor | Cold | The optimising compiler | Our kernels before it had compiled them | The same night again |
|---|--:|--:|--:|--:|
| As before, in two runs | 139, 123 | 20, 21 | 29, 21 | 47, 58 |
| **Less inlining and fewer rounds over loops, as the gateway has** | 113, 104 | 10, 10 | 14, 15 | 45, 54 |
| Still less inlining | 108 | 8 | 13 | 55 |
| The second line, with our kernels compiled ten times as early | 108 | 15 | 8 | 54 |
| No profiles | 114 | 13 | 11 | 66, with more shards |
| No profiles, no traps and less inlining, as an embedded night has | 109 | 6 | 8 | 68, with more shards |

All but the first line also had one of the collector's variants below. On the layered night the second line took 104 and 96 s where the first took 107 and 109, and the compiler 11 and 9 for 16 and 17.
[These options had been rejected](a-clusters-fixed-costs.md#the-compilers-flags) as a tenth slower when warm, but had been timed only together with "no profiles". Without that, our compiled kernels took 27.0 s against 27.6.

| The collector's user time in two nights, of one executor | Marketplace | Layered | Young collections | Copied to survivor spaces and promoted, GB |
|---|--:|--:|--:|--:|
| As before: survivor spaces grow, and leave about half of the young generation | 14.5 | 10.5 | 448 | 24 and 16 |
| Fixed at a tenth each | 12.0 | | 290 | 14 and 19 |
| **A sixteenth each, and promotion at the second collection** | 9.0 | 7.5 | 253 | 8 and 17 |

The last two columns are marketplace's. We kept the adaptive size policy on, which the marketplace variants had off, since it also ends a JVM that does nothing but collect.
Promoting at once cost as little, but doubled the full collections. First touches of the heap are another 1.5 to 2 s for each GB, in the collector's threads, and no option changes that.

## Kernels

These are samples of two cold cards nights, in the second of which unchanged code was 12 to 30% slower. Together they gain under 1%.

| Change | Before, s | After |
|---|--:|--:|
| A string's digest takes a word at a time, by the layout's own hash. Most of its time is still the string's cache miss | 8.8 | 7.7 |
| A stored chunk is digested a column at a time | 2.0 | 0.5 |
| Strings are fetched into the cache before the reducer digests them | 5.0 | 2.2 |
| The same before they are compared | 5.5 | 4.3 |
| An exchange sizes its buffer by the last one. Its doubling was 9.6 of the 193 GB that a warm marketplace night allocates | 3.0 | 3.1 |

**These were `50c62cd5`, and are taken out again.** A string's digest also places its row, so the new one changed which row an unordered `LIMIT 1` gives in Spark's own `postgreSQL/join.sql`. Both rows are right, but the test compares with Spark's.
It also changed the checksums of saved shards. Under 1% was not worth either. The figures below were measured with them.

## All together

| The executors' CPU seconds, cold | Before | After | Answers afterwards |
|---|--:|--:|---|
| Layered | 426, 430 | 293 | 15 checked against DuckDB's, and all 60 equal the earlier build's |
| Marketplace | 431, 412 | 369 | All 50 checked against DuckDB's |
| Cards | 771 | 723 | All 91 equal the earlier build's |

The last two "after" runs also have others' changes up to `3161c24b`. In that of cards the layout lacked one copy, and was extended twice, so three queries were thinned less. We did not find out why.
A layout's size depends on the disks' free space, which others were using up.

## What failed

Compiling our kernels twenty times as early, without traps, halved their time in the first compiler's code and gained nothing in all: 432 s for 397, under a heavier load. They wait for memory in either tier.
Holding back the profiling tier while the compiler is busy (`Tier3DelayOn=1`) changed nothing.

## What stands in the way

- **Warm securities is at the allowance, and cold it is three times that.** The 164 s between them are the compilers, code that waits for them, the layout and first touches of the heap. Only a longer night or a standing layout spreads those.
- **Hops whose keys are looked up in a large table.** The two dearest marketplace queries join payments by the accounts behind their handles. Their bounds cannot be tested, so 23 and 24 million rows survive, of 34 and 30. They need a copy by a looked-up key.
- **Allocation.** A warm marketplace night allocates 193 GB, or 320 bytes for a row and query, and no site has over 7%. Operators make new arrays for each batch.
- Joining in the shards was not built. In a warm securities night the whole reduction is 22 of 78 s, and messages between executors are 13.
- A query's period is 1.3 s of those 78, so time order still would not pay. Scans on HDFS ask for their ranges already, and writing results is about 1%.
- Without profiles, warm kernels seemed up to a third slower, but those executors had more shards. An embedded night runs so, and a long one should be timed both ways.
