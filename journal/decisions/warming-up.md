# A cluster's cold start

## The problem

In the small securities race the first result came after about 41 s of 77. In [the full night](../measurements/the-full-night.md) the executors were idle for the first 110 s.

We followed a cold night with async-profiler, by CPU time and by wall time, on a computer so busy that only its CPU times count. Up to the first result:

| Process | CPU, s | Of which |
|---|--:|---|
| Gateways | 165 | The compilers 66, checking queries 44, loading classes 5 |
| Executors | 221 | The compilers 42, the collector 21, loading classes 5. They did nothing for the first third of the time |

The steps wait for each other, and each runs in the interpreter: connecting, reading the tables' metadata, checking, the census, the layout, the first reduction.

## The result

These are the small race's runs on 32 quiet cores, in turn: `34669609` and `f7e7c6e3`, which differ only by the six changes below. In each run 40 answers were checked, and all match DuckDB.

| | Night, s | First result, s | Waiting for the layout, s | CPU, s |
|---|--:|--:|--:|--:|
| Before | 77.2, 76.6, 76.2 | 36.4, 42.6, 41.3 | 25.1, 29.9, 27.9 | 1,730, 1,615, 1,601 |
| **After, as soon as the cluster is ready** | **57.0, 57.1, 59.5** | **20.9, 20.6, 22.0** | 10.5, 11.1, 11.1 | 1,530, 1,551, 1,587 |
| After, 40 s later (`--idle 40`) | 49.0, 49.0, 56.6 | 14.4, 14.4, 16.4 | 6.2, 6.4, 7.1 | 1,274, 1,301, 1,414 |

The host delayed the third runs after the change more than the others. The old build was not timed after a pause.

**What is outside the clock.** `cluster up` does not wait for the warm-up. In the second line only those few seconds of it are outside which overlap the cluster's own start, and the rest is in the night's time and CPU time.
In the third line 40 s of it are outside, so that line is no cold start. It shows what a night gets from a cluster that was restarted a minute earlier. The race's default stays at no pause.

**The changes were timed only together,** since one comparison takes half an hour of the quiet machine.

## The changes

| Change | Why | What is known of it alone |
|---|---|---|
| One HDFS client verifies all copied files, and one listing a folder replaces two calls a file | [A new client for each file](a-clusters-fixed-costs.md#the-idle-wait-before-the-layout) was suspected of an idle wait. At full size the calls for each file took about 50 s | We take it for most of the 17 s by which the layout's wait fell. The wait did not show on our own computer, whose name server answers at once, so that cause is still inferred |
| A new gateway and its executors run a made-up night (`gateway/warmup`) | The JVMs are idle while a cluster starts, and during the checks | The third line over the second: 6 s of the first result and 250 s of CPU time |
| Scans on HDFS ask for their ranges | A plain read asks for the rest of the block, and drops the connection at the next seek | 9% of a night's CPU time [in an earlier run](a-clusters-fixed-costs.md#smaller-changes). Here all processes but gateways and executors took about the same as before, about 100 s, so that was not repeated |
| The class archive has the gateway's classes | It had only the executors' | At most the 5 s of loading. Making it takes 53 to 64 s of CPU time instead of 20, and 290 MB instead of 119 |
| `PlanningLimit` reads no stack in a thread's first half second | Each reading stops the whole JVM, and there were four a second for each planning thread | Its thread spent 27 of the first 76 s in those readings on the busy computer |
| A load reads a footer by two ranges, keeps a connection to each DataNode, and gives a task at least 4 MB once it has 64 | Of a cold, secure append of 512 files, TLS handshakes were 40% of the footers' CPU time. A task for each small file also made as many small files | Not timed |

Three more came after those runs or cannot show in them, and **none has been timed.**

- **An executor that has its machine to itself faults its heap in,** in the background, with `madvise`. On virtual machines the first layout had run at the pace at which the host supplied pages. `-XX:+AlwaysPreTouch` would
  add that half minute to every takeover. It stops when under a sixteenth of the machine's memory is free. Local clusters do without, since they would take half of the computer's memory at once.
- **A request reads its version once.** Each lookup of a table had asked the NameNode, which asks its journals.
- **Scans that are planned together share one listing** of their files' machines.

## The warm-up

| Option | |
|---|---|
| Have `cluster up` wait for it | No. It would move time out of the race's clock, and save a user none |
| A night through the night runner | No. It would show in the audit log and the lists of queries, and set the standing design |
| Stop at once when a query comes | Only from the second round on. The first is eight small queries, which load the code that the real ones need next, while the executors would wait for the checks |
| A layout in the cache like any other | No. It could push a standing layout out. It is kept apart, and freed after each round |
| Tables of a real size | No. Each executor gets 60,000 rows, which is one file and one shard. That compiles Spark's code, and not all hot loops |

A standby only plans, since it has no executors, and [waits for its machine to be idle](the-gateways-cpu.md#the-standby). The test suite turns the warm-up off, but for [one short fault run](../checks/warm-up-damage-and-pauses.md). It has run on 3 and 4 local machines, with and without security, and on no large cluster.

## Damage and ranges

A read of a range passes over a damaged copy as a plain read does. But when the last copy is damaged it says that the block is missing, which we take for an outage, and try again. The new test found this.
`MissingBlockProbe` then reads each copy by itself, and names damage only if all fail their checksums. A load's footers have the same probe.
Its first form read the plain stream for up to 3 s. That made the verdict depend on the machine's load, and on the order in which HDFS tries the copies.

## Wrong guesses

- We expected class loading to be much of the gateway's cold start. It was 3%, and the compilers were 40%.
- We meant to read a load's footers on the executors. Their cost was in the connections, which are cheaper to keep than to spread.

## What is left

**The aim of 10 s is missed.** Even a warm cluster checks 128 queries, takes a census and builds every copy before its first result, and the layout alone takes 6 s. Only [a standing layout](standing-layout.md) avoids that.
Each check and each run still opens a connection to every other gateway's supervisor, to ask whether the query is quarantined. `InputCounts` still scans files. A takeover was not timed again.
