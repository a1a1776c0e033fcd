# What a night's query costs apart from its join

## The problem

Once rows are reduced before they are joined, the fixed cost of a query decides a night of 2,000. We ran the varied night over 20,000
transfers, cold, and sampled it with async-profiler. All figures are from a shared machine whose load average was 30 to 75 on 32 cores, so CPU
times say more than the clock does. The queries still shared rounds in families then.

## Where the time went

The embedded night on 8 cores took 275 ms of CPU for each query, executors included.

| Part | Of the samples |
|---|--:|
| The JVM's compilers and collector | 35% |
| Parsing, analysing and optimising, once to check and once to run | 13% |
| Compiling generated code | 5% |
| Getting the answer of a `CALL`, which Spark planned and executed like a query | 3% |
| Broadcasting Hadoop's settings, twice for each scan | 3% |
| Walking the stack to name RDDs and jobs | 1% |
| Encoding and publishing the result | 1% |
| Rewriting `night.json`, and choosing the next query | 0.3% |

The rest is the joins and Spark's scheduling. We had suspected `night.json` and the agenda's quadratic scans, and were wrong.
Flight Recorder had sampled only a tenth of the CPU time, and shows nothing of the compilers.

## What we changed

Scans of the same columns share one broadcast. Spark's cache of generated classes holds 2,000 rather than 100, which halved the
time spent compiling. Jobs are named by their query. An embedded client reads a procedure's answer from the analysed plan.

| 2,000 queries | Before | After |
|---|--:|--:|
| Embedded: seconds | 81 | 60 |
| Embedded: CPU for each query, in all | 277 ms | 211 ms |
| Embedded: that of the threads that check, plan and publish | 103 ms | 78 ms |
| The same queries under `WHERE false`, so with no join: seconds, two runs | 41, 40 | 36, 39 |
| With no join: CPU of those threads | 72, 73 ms | 63, 69 ms |
| Three local machines: the gateway's CPU for each query, compilers included | 268 ms | 246 ms |

The other rows are single runs. What is left of Catalyst's time is spread over all its rules, none of which takes a tenth.

## What failed: planning each query once

We kept each checked query's plan for its run. The planning threads went from 78 to 71 ms a query, but 2,000 analysed and optimised
plans filled 1.1 GB of the heap, about 550 KB each, and the collector took back more than was saved: the night took 64 s rather
than 60. A small gateway could not have held them at all, so we withdrew it. To plan once, the engine must learn a batch's
join keys from something cheaper than an optimised plan.
