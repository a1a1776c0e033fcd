# The time to a night's first result

## The problem

At scale 24 on 32 cores a cold night's first result came after 19 to 40 s, which was half of a short night. On 32 machines it came after 65 s, and after a 17 s append.
[fixed-costs.md](fixed-costs.md) had profiled 4 busy cores. This time we drew a timeline on 32 idle ones, by sorting async-profiler's samples by second and by kind of work.

**Every figure here is one run,** cold, at scale 24 with query seed 4711. The answers of the timed runs were not checked. The host delayed the cores of the "before" runs by about 7% of their CPU time, and those
of the others not at all, so the gains are overstated by about that much. "Before" already has the smaller census, the merged chunks and the early twins. "After" also has other work on reductions and operators.

| Seconds at which a step ends | Varied, 150 queries: before | After | Layered, 50: before | After |
|---|--:|--:|--:|--:|
| The JVM and Spark have started | 2.6 | 2.6 | 2.6 | 2.6 |
| The queries are checked | 5.6 | 6 | 7 | 7.5 |
| The layout is designed | 9.3 | 8.2 | 11.4 | 11.7 |
| It is built | 12.3 | 9.8 | 21 | 18 |
| Reductions fill the cores | 13.8 | 10.7 | 24 | 18.8 |
| **The first result** | **16.9** | **13.0** | **32.9** | **25.0** |
| The last | 25.8 | 20.7 | 56.6 | 47.3 |
| The builder's CPU time, temporary tables included | 50 | 25 | 284 | 186 |

We had meant to speed up the JVM's start and to preload classes, and the timeline showed that there was little to gain.

## The builder waited for memory

It took 137 ns for each value on 32 threads, where two threads had taken 45. A shard of a million rows was unpacked whole, at 8 bytes a value, and each column then went through six passes and a random gather.
We counted about 300 bytes of memory traffic for a value, which makes 480 GB for the layered layout, or about its 10 s. So 32 cores shared one limit that a test on two cannot show.

| Change | Why |
|---|---|
| A sender writes one column for all shards before the next | Each line of a column was fetched for eight shards in turn |
| A shard unpacks one column at a time, into one buffer | It had allocated all of them afresh |
| The sort's permutation is applied in two steps (`BlockedOrder`) | A block is sorted while it is in the cache, and merging the blocks reads each in order |
| The encoder gathers, finds runs and packs 1,024 rows at a time | Two passes over a column in place of six |
| A bitmap of hashes tells whether a dictionary will pay, and how large it will be | Unique strings were numbered only to be dropped, and the table was grown by doubling |
| One thread builds a few made-up shards during the checks | 32 threads entered each cold loop at once, and fought over its profiling counters |

We timed these together. The last can be told apart by the samples: those in interpreted or profiling code fell from 21 s to 2.5 s. Smaller shards would fit the cache too, but a pass's messages grow with the square of their number.

The builder is still about three times from what its memory traffic allows. The largest parts are now Spark's Parquet decoder, copying strings, the radix sort and large dictionaries.

## The design

- **The census reads an eighth.** It was a quarter of the layout's CPU time at scale 4. [A sample once missed a hub](../bugs/unsampled-hub.md), but that sample was the first rows of four splits. This one draws a row
  group at random from each eight, and more if a few groups could hide a hub that no shard can hold. A smaller hub that it misses only unbalances the shards. Tables of under two million rows are read whole.
- **Keys are judged during the checks,** in one job for all tables. On a cluster the building then began after 14 s, where it had begun after 23. That compares 6 machines with 32, so it is rough.
- **Covering queries are chosen once as a trial** while the layout is built. That shortened the gap after the building from 3 s to 0.8 s.
- **The building starts when the sample is checked.** In the layered night the design's jobs had queued behind those that measure tables for broadcasts. This came after the runs above, and has not been timed on 32 cores.

## Many shards

With 4,096 shards a chunk of 127,000 rows gave each parcel 31 rows, under a header of about 120 bytes. Chunks are now merged up to 32 MiB, which gives about 170. A shard also sends its twins as soon as it is built,
since on 32 machines the network and the cores had taken turns. Both are reasoned, and were tested only for their answers.

On 6 virtual machines with 47 million transfers each, the building still took 42 s, with about 3 of 8 cores busy even while nothing was sent. Free memory fell at a steady 0.7 GB/s meanwhile.
We suspect that it waits for the host to supply the heap's pages, and would try `-XX:+AlwaysPreTouch`, which delays each executor's start instead.

## The JVM's flags

In the varied night 40% of the reductions' samples were in interpreted or profiling code. The optimising compiler leaves out branches that it has not seen taken, and each new kind of query takes some.

| Flags | Varied: seconds | CPU | Layered: seconds | CPU |
|---|--:|--:|--:|--:|
| As before | 19.5 | 362 | 45.1 | 1,069 |
| **`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`** | **18.4** | **336** | **43.9** | **1,025** |
| No profiles of branches, calls or casts in the first compiler | 17.6 | 299 | 44.9 | 1,031 |
| No profiles of branches | 20.6 | 386 | 46.0 | 1,073 |
| The parallel collector, and the whole heap from the start | 19.2 | 347 | 44.6 | 1,024 |
| The whole heap from the start, in regions of 32 MiB | 19.6 | 365 | 43.8 | 1,012 |

The launcher has the second line, whose gain is hardly above the noise. The third gains more on a short night, but leaves the optimising compiler blind for the rest of a long one. No long night was timed under either.

## What is left

The aim of 10 s is missed. Every query still waits for every copy, and every copy has every column. After the building, 3 to 7 s pass because all queries in flight share the cores evenly, and so end
together. A query that may broadcast a table with strings is still optimised twice, and scans that table to measure it. [cold-start.md](cold-start.md) goes on from here.
