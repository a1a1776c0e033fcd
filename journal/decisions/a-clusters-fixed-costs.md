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
