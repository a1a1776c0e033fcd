# A cluster's fixed costs

## The problem

The small securities race took 3,148 s of CPU time on four local machines, and about 1,040 embedded. We expected the difference to lie in the JVMs: executors lack the compilers' flags
of [an embedded night](cold-start.md), and each compiles every query's generated code. **Both guesses were wrong.**

Every figure here is a single run of `72245db3` on 32 quiet cores, with async-profiler attached: 400 queries at scale 24, cold. The answers were not checked.

## Where the time goes

| Process | CPU, s | Of which |
|---|--:|---|
| Executors | 2,241 | Spark's tasks 843, the layout's building and reducing 642, lanes 148, passes 72, the compilers 227, RPC 109, the collector 32 |
| Gateways | 422 | Planning and running queries 130, the compilers 122, broadcasts 18, the collector 18, RPC 16 |
| DataNodes | 198 | Nearly all in short-lived threads, one for each connection |
| NameNodes | 50 | |

- **Scans of Parquet that pass the layout by are the largest item.** The reader takes about 300 s of the tasks, and most of the DataNodes' time must be theirs too. Nearly half are `InputCounts`, which counts a filtered
  table for a query's estimate, and a third are filtered scans in pipelines. Building the layout needs 10 s of them. In the layered night the reader takes over 1,000 s.
- Janino takes 8 s on all four executors, so sharing generated code would gain nothing. Java's deserialisation takes 79 s.
- A second night in the same JVMs, with its layout built, still takes 1,769 s. So most of the gap is work, and not a cold start.

## The compilers' flags

| Executors and gateways | Cold: s | CPU | Executors | Gateways | The same night again: s | Executors | Gateways |
|---|--:|--:|--:|--:|--:|--:|--:|
| **As they were** | 110.7 | 2,825 | 2,139 | 412 | 64.0 | **1,346** | 208 |
| With less inlining, no traps and no profiles | 102.4 | 2,521 | 1,902 | 336 | 69.3 | 1,487 | 198 |

The flags save 60 s of each executor's cold start, and then cost it a tenth of its speed. An executor has 2,400 s of work in a full-size night, so **they were not kept.** The gateway's gain is all in its compilers,
and its planning threads took 124 s where they had taken 110. It lives for weeks, so it did not get them either.

## Smaller changes

| Change | Securities, one run each | Kept |
|---|---|---|
| Scans that are planned together verify a copied file once | 127.0 s and 2,967 of CPU before, 110.7 and 2,825 after. The host delayed the first run more, and the wait below varies by as much, so **no gain is shown** | Yes, since it only drops repeated calls |
| [The parallel collector](../bugs/heap-with-no-gap.md) | The collector takes 111 s where G1 took 31 to 37, or 3% more for the night | Yes, since G1 lost an executor |
| A night of 13 queries over tiny tables beforehand | With the flags above, the first result came after 26.7 s, against 36.5 and 43.7 without | Not built. It took 27 s, and in the race no cluster idles for so long |
| Parquet's vectored reads, at `0eda29c5` | DataNodes 208 to 100 s, the night 2,848 to 2,591 and 119.1 to 109.3 s. The second run's profiler left HDFS out | Not yet. They must stay off for local files, and no test of damage has run with them |

We suppose that a plain read after a seek asks the DataNode for the rest of its block, and then drops the connection, while a vectored one asks for its range.

## The idle wait before the layout

In every cold run all processes were nearly idle for about 10 to 25 s after the checks. We suspected the journals' syncs behind the copied store's dirty pages, but a `sync` beforehand changed nothing.
Four dumps of the gateway's threads then showed 11 to 30 of `DataFileVerifier`'s in Hadoop's `Client.getConnection`, while the NameNode had no call. In two of them another was in `ConnectionId.hashCode`.

We infer that this looks up a NameNode's host name under a lock that all calls share, and that the lookup is slow where no name server answers. `HdfsChecksums.total` makes a new client for each file, and so new addresses.
**That is not confirmed, and not mended.** Try one such client for each store. It concerns stores whose files are copies, as the race's are.

## What is left

The first result still comes after 40 to 48 s, against an aim of 10, and a securities query costs the gateways 0.84 s without magnifying. `bench/run gateway` was not run again.
[warming-up.md](warming-up.md) goes on from here.
