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

## The start at full size

[The full night](../measurements/the-full-night.md) took 227 s to its first result, against a budget of 80. We followed cold nights on a secure local cluster of 3 machines, confined to 6 cores of a busy computer.
One store had the full size's number of files: 8,000 small ones, and 2,000 to append. Another had 24 million transfers. We also read the stacks of a cold night on 5 real workers, with 24 million transfers each, in which the append took 17.6 s and the layout 15.8.
**Nothing here was timed at full size, and every figure is one run unless it lists two.**

We had expected more calls for each file. The two largest causes were in the executors, and neither grows with the cluster.

### Touching the heap stopped the executor

On the real workers the append's tasks crawled through class loading for 13 s, while the compilers used a tenth of a core. `madvise` was [faulting the heap in](warming-up.md#the-changes), and holds the lock on the process's address space meanwhile.
Each new thread and each growth of a compiler's memory waited for a call to end. A real worker touches its heap for 60 to 90 s, which is the whole start of a night that follows a restart.

| Beside the touching of a 9 GiB heap | 200 threads are started, ms | And Spark's parser is loaded |
|---|--:|--:|
| No touching | 78 | 1,568 |
| `madvise`, 4 MiB at a time | 1,442 and 2,224, which is until it had ended | 3,179 and 3,417 |
| **An atomic addition of 0 to each page** | 43 and 169 | 1,599 and 1,991 |

An addition to memory that the JVM has given back would end it, so only a parallel collector's heap of fixed size is touched, as our executors have. A local cluster touches no heap, so the new way has run only in this test and in `HeapPagesTest`.

### TLS ran in plain Java

Java uses the processor's instructions for AES-GCM only where the optimising compiler has compiled the *caller*, which runs once for each 16 KiB. Executors ask for 200,000 calls before that.
On the real workers most builders waited for room on their links, at 45 MB/s. The executors now scale the thresholds of the JDK's ciphers down.

| | Before | After |
|---|--:|--:|
| A new JVM encrypts and decrypts 1.6 GB, s | 13.9 | 1.3 |
| An executor's samples in the cipher while its layout is built | 424 of 1,261 | 19 of 1,018 |

The building's wall time did not show it here, 9.7 s against 9.4. In the second run the collector took 180 samples where it had taken 32, most of them in copying memory, perhaps to pages that were new.

### The sample's covering queries

Queries that had waited for the layout used the covering queries of the night's sample, even if all checks had ended by then. The first later query then chose the layout and the covers again, while the others waited for it.
Now that choice is made as soon as the checks end. On the real workers 1,800 cold checks took 36 s, about as long as we expect the design and the building to take at full size. So the sample also waits for the checks, if it has a cover and they are forecast to end soon.
Soon is half the time that the layout has taken, and at most 15 s. An embedded night does not wait.

| 900 varied queries, 24 million transfers | Before | After, with a wait of 8 s |
|---|--:|--:|
| Covers reduced | 35 | 32 |
| CPU time of all passes, s | 189 | 170 |
| The first result, s | 50 | 66 |
| The night, s | 215 | 208 |

Both nights gave as many rows, and their answers were not otherwise checked. The first result comes later, by the wait and by the time of the whole night's covers. Only the passes' gain is clearly above the noise.

### The gateway's calls

These counts are from the code. A count of the gateway's calls to the NameNode by their stacks agreed, though the profiler dropped about a fifth.

| Before the first result, at full size | Before | After |
|---|--:|--:|
| NameNode calls to see that 2,000 appended files are unchanged | 2,000 | 3 |
| NameNode calls for their footers, each with two reads of a DataNode | 2,000 | 2,000 |
| NameNode calls for the version, in 2,000 checks | 4,000 | 2,000 |
| Questions to the other gateway's supervisor, each over a new connection | 2,000 | 2,000 |
| Listings that verify and locate 8,000 stored files, in calls | About 180 | About 180 |
| Paths and hosts worked out for the survey's splits | About 60,000 | One for each file |
| Keys in the main table's census, which is sorted and is saved before the layout is used | Up to 500,000 | 4,096 |
| New connections that an executor opens while the layout is built | About 220 | None. They are opened during the design |
| The part of a file of two blocks that a split may read from another machine | About 28% | Only where a split crosses blocks, or its hosts are full |

None of these was timed by itself. The footers stay on the gateway: they took 5 s on the crowded cores, and a job would wait for the slowest machine.

### Room, by arithmetic

A shard takes 22 bytes a row, so the 14.1 billion rows of all copies take about 1.25 GB on each worker. Layouts may have about 7.9 GB of a heap of 24. The main table's waiting rows are forecast at 1.25 GB more, at most.
So nothing is trimmed, there is one wave, and the building needs no scratch space.

### What is left

- **The builder is not the cost.** With 4,000 shards one thread deals, packs and twins 1.5 million transfers in 0.75 s, against 0.5 with 16. That is 12 CPU seconds on each worker, where the full night's layout used about 135.
- **A cold gateway's checks took about 110 ms of CPU time each** on the real machine, with its compilers and the sample's runs. Spark's rules are most of it, and none is large.
- **Each copy still waits for its slowest machine.** Letting others take its splits would spare it only the scanning, and not the receiving or the packing, so that was not built.
- **The append and the night each start a client,** which takes seconds.
