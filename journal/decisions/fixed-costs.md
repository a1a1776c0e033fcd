# The fixed costs of a night

## The problem

At scale 24 on 32 cores the first result came after 16 to 59 s, and on 32 machines after 125 s: 35 s of checks with idle executors, 45 s
of census and layout, and 20 s of covering queries. We sampled cold nights with async-profiler: 300 varied queries over 3 million transfers, on 4 cores of a
machine whose load average was 25 to 100. So the figures are seconds of CPU time, and differences under a tenth mean nothing.

| Part of the varied night | Of 140 s sampled |
|---|--:|
| The JVM's compilers | 38, of which the optimising one took 29 |
| Checking: parse, analyse, optimise, read as scans | 19 |
| The same again when the query runs | 9 |
| Reductions | 21 |
| Tasks, without the census | 11 |
| Census, and building the layout | 2 and 3.4 |

## Each query is planned once

[An earlier try](../measurements/cost-of-a-query.md) kept every plan, and lost more in the collector than it gained. Now the plans may take a tenth of the heap, are softly
held, and are dropped when their query runs. A plan is kept only if nothing can change its meaning: it has a digest, the session names a version and has the same
settings, and no view, variable or SQL function is involved. The optimiser guesses sizes during a check, since that runs no job. A plan that rests on a guess, or on
another number of executors, is optimised again from its analysed form.

By itself this took analysing and optimising at run time from 7.8 s for 300 varied queries to under 0.9 s for 600. Layered queries gain less. Their analysis is saved, but those that
may broadcast a table with strings rest on a guess, and optimising them again took 5.6 s for 100 queries, against 7.2 s before.

An embedded client now calls a procedure with no statement. Parsing and analysing the calls had taken 18 of the planning threads' 83 s for 600 varied queries. With the direct calls those threads took 57 s, and the night 224 s of CPU time in place of 258 (one
run each, so part of that is noise). A gateway still analyses each call.

## A sample runs while the rest are checked

| Option | Why not |
|---|---|
| Check nothing ahead of a window of queries | Mistakes would be found at the night's end, and covers, copies and the order of queries would see only the window |
| Let each query join as it is checked | The layout would be designed again whenever a query wanted more, perhaps several times |
| **Two waves** | At most one more layout, which is then the one that the whole night would have had |

A random sample misses a table that one query in a hundred reads, and the miss costs a whole layout. So half of the sample is chosen to cover the names and equalities in the
queries' texts. A night of up to 256 queries has no sample. Its checks are mostly the first run of cold code, which a sample would not shorten.

We have no clean figure for the sample by itself. On 4 cores it shortens nothing, since the checks and the layout take each other's cores: the design's serial jobs took 11 s beside 8 checking threads. So an embedded engine checks the rest on a third of its
cores, and remembers which keys have many values. The design then took 5 s. A varied night of 600 queries kept its sample's layout.

## The compilers

On 4 cores the optimising compiler's queue was never empty, so the layout's and the reductions' loops waited in it behind Spark's planner. These are 200 varied queries on 4 cores, one run
each unless two are given, and 500 at scale 24 on 32 cores that ran nothing else, two runs each in turn.

| Flags | 4 cores: CPU | 32 cores: seconds | CPU | First result |
|---|--:|--:|--:|--:|
| As before | 192, 182 | 60.3, 45.2 | 1,282, 1,031 | 24.6, 22.4 |
| Only the first compiler | 117 | | | |
| The parallel collector | 172 | | | |
| Twenty times the calls before the second compiler | 165 | 46.6, 44.4 | 1,038, 1,001 | 24.1, 24.0 |
| No second compiler for 50 packages that plan | 169 | | | |
| The second compiler only for our kernels, generated code and Parquet | 153 | 47.3, 44.7 | 964, 956 | 24.8, 23.9 |
| A young generation of at most 15% | | 47.1, 46.6 | 1,058, 1,036 | 23.2, 23.2 |
| 6 compiler threads in place of 15 | | 45.4, 44.0 | 1,107, 1,044 | 21.0, 20.9 |
| **Less inlining, and fewer rounds of loop optimisation** | 146, with the 50 packages left out | **41.1, 40.2** | **839, 846** | **21.7, 20.7** |

The very first run on 32 cores also faulted in the machine's memory. We expected most from keeping the planner away from the second compiler, and were wrong: the
queue has an endless tail of other methods. The winner is `InlineSmallCode=1000`, `FreqInlineSize=150` and `LoopOptsCount=10`, which we did not time apart. The launcher and the gateway
have them. Executors do not, since they run far longer than they compile, and we have not measured their peak speed under these flags.

## The layout

Rows used to travel to their shards as the blocks of a tile: whole bytes for each word, and every string in full, to be hashed again on arrival for each copy. A parcel is bit-packed in
the frame that the shard uses, and a column with up to 4,096 strings travels as numbers. The common step is found and divided out by multiplying with its inverse.

This is the builder alone on one thread, for 1.5 million rows of six columns in two copies. Times are the best of five, in two runs each, on a machine whose load average was 90.

| Keys, and shards | Bytes a row and copy: blocks | Parcels | Nanoseconds a row: blocks | Parcels |
|---|--:|--:|--:|--:|
| Integers, 2 | 25.0 | 12.4 | 393, 350 | 366, 287 |
| Integers, 512 | 37.2 | 22.0 | 521, 675 | 597, 634 |
| Strings of 14 bytes, 2 | 45.5 | 36.4 | 998, 704 | 608, 743 |

So parcels save bytes, and the time that we expected them to save is within the noise. One change is clear: a large dictionary's searches now fetch their slots and strings ahead, 256 rows at a time, which took the encoding of a
column with 400,000 strings from 154, 194 and 210 ns a row to 116, 126 and 110. Twelve values moved twice and packed once should cost about 100 ns a row, so the builder is still three times from its roofline, and six with 512 shards, where a parcel has 250 rows.

The census now reads all tables in one job, and gives its sketches 8,192 rows of a chunk, drawn by their bytes. It is still a scan of its own. A sample of splits cannot replace it, since
[a hub's rows may lie anywhere](../bugs/unsampled-hub.md).

## Results

A result's 64-bit columns get no dictionary. On the real cluster, building and dropping those took 1.7 of the 12.8 s that were sampled in the gateway's own code. Working out the layout's size anew for
each query took 0.7 s of them, and is now done once.

## What is left

The aim of a first result in 10 s is missed. On 32 cores the varied night's now comes after 19 s. Of the 21 s above, from before the sample and the single planning, 9 s went on the start and the checks, and 12 on the design, the layout, the covers and the first
reductions, all in cold code. [the-first-result.md](the-first-result.md) goes on from here.
