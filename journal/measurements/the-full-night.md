# Where the full night's time goes, on 2,000 workers

One run of `9eabf64f`: 2,000 varied queries over 6 billion transfers, on 250 shared VMs of 8 cores and three coordinators, with security and default settings. A worker lost power at 337 s. [The ladder](the-ladder.md#250-machines-with-security-lanes-and-the-tree) has the question, and `bench/results/250-machines-6-billion-9eabf64f.json` the record.

**It was stopped at 680 s with 1,831 results, and none was checked.** The machines could be held for 27 minutes, and we lost over five of them to an interruption of our own before the build was copied. So the nodes were not restarted after the load either.
No query had failed or run twice, and none had passed its estimate. By its last minute's rate the night would have taken about 760 s. On half as many machines it had taken 614.

## The limit

| | Seconds | How it was counted |
|---|--:|---|
| **The cores, if all were busy** | **115** | 19 ns for a row and query, as on 8 machines with the same rows each: 228,000 CPU seconds over 2,000 cores |
| The same with what the hosts left | 137 | They left 0.83 of the time that the machines asked for |
| With the CPU time that this run used | 187 | 373,000 s. It includes the work that the loss destroyed, moves of shards, and cores that share a host's |
| The network | 70 | About 4,500 GB, as on 128 machines, at 260 MB/s, the median machine's best second |
| The gateway's 8 cores | 200 | 1,610 CPU seconds, with its compiler. It used 2.3 cores on average |

These are the limits of today's plans, not of every possible engine. The night is at least 5.9 times the first.

## The table

Times are seconds from the append's start. A machine has *finished* when it has used 95% of its CPU time in the phase (`bench/phases.py`, from a reading each second). The shares are of the workers' cores until nine tenths had finished.
*Computing* includes the collector, 1 to 5%, and the compiler, up to 3%. *Sending* is the kernel, the tunnels and the DataNode, of which 2% go on always. Waiting for a disk was 0.1% or less throughout.

| Phase | Half | 90% | Last | Computing | Sending | Taken by hosts | Waiting | For what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| The append, 0 to 34 | No work | 27 | 31 | 1% | 3% | 4% | 92% | The gateway, which read each footer over a new TLS connection | Chance |
| Check and design, to 107 | 98 | 100 | 102 | 2% | 3% | 5% | 91% | The gateway: 25 s for a sample of the queries, then 40 s of asking the NameNode about each file's checksum | Chance |
| Layout, first copy, to 148 | 118 | 123 | **147** | 23% | 10% | 16% | 51% | Links to slow machines, and new connections | Slower machines: hosts took 45 to 57%, and the same work cost them over twice the CPU time |
| Layout, twins, to 172 | 155 | 158 | **167** | 32% | 7% | 11% | 50% | The same | The same, 50 to 58% |
| Covering queries, to the first result at 227 | 225 | 226 | 226 | 29% | 3% | 9% | 60% | The slowest machine, memory for bitmaps (62 reductions), and a move of 251 shards | All end together, since each pass waits for all |
| Reductions, to 550 | 534 | 536 | 538 | 35% | 6% | 11% | 48% | The slowest machine. Of about 560 queries in flight, 485 to 540 waited for their reductions | The same |
| Triangles and long reductions, stopped at 680 | 665 | 673 | 677 | 38% | 9% | 11% | 42% | The same, and the triangles' tiles at up to 170 MB/s a machine | Hosts took 26 to 42% of the last three |
| **Results** | **337** | **670** | Not reached | | | | | | Long reductions went last, and the loss began them again |

Of the queries that had ended by 651 s, the typical one took 57 s from its start, and the slowest 1% over 498.
What the queries waited for comes from the gateway's stacks, taken every ten seconds.

## The slowest machine sets the pace

While the median executor used 3 of its 8 cores, between 1 and 19 machines were saturated. Their hosts took 4 to 5 cores. They came in groups that slowed down together, so our own VMs probably shared hosts.
Each machine's worst five seconds had a median of 0.51 of the nominal speed, and nine machines in ten fell under 0.73 at some time. Shards were moved by speed six times, in 14 to 30 s each, since a slow machine must send its own.

Our first guess was that better weights would cure it. We replayed the machines' measured speeds, `busy / (busy + stolen)` over five seconds, against the rule for moving shards. The cluster's pace is the least of speed over share.

| Rule | Mean pace, 190 to 680 s |
|---|--:|
| Never move a shard | 0.28 |
| **Today's: a move takes 22 s, and rests twice as long** | **0.38**. The executors were in fact about 0.36 busy |
| No rest | 0.38 |
| Weights squared, so that slow machines get less than their due | 0.37 |
| A machine that was slow stays suspect for 3 to 50 minutes | 0.39 |
| A move takes 8 s | 0.40 |
| A move takes 2 s, as it might if each shard's deputy held a copy | 0.47 to 0.49 |
| No pass waits for any machine | 0.83 |

So **weights gain nothing,** and none of those rules was built. Among 250 such machines, another has always just become slow. Spare copies would gain a quarter, for 2.5 GB on each machine, and would also mend a loss in seconds and not 14.
Twice the limit needs a pass that either of a shard's two holders can run, with the reduction's state following it. That, or less work for each query, is what stands in the way. At a pace of 0.38, even 228,000 CPU seconds take 300 s.

## Where the CPU time went

Three executors were sampled throughout. From 230 to 540 s, over 90% of their samples were in passes.

| | Share |
|---|--:|
| Semi-joins by bands (`UnionSemiJoin`), of which `PartnerWindow.add` is 13 | 31% |
| Finding candidates by key (`CandidateRows.take`), mostly binary searches | 23% |
| Sending and receiving twins' messages | 24% |
| Gathers from packed columns, within the first two | 16% |

Each executor stood still for its collector for 12 to 21 s in all, and at most 0.7 s at a time. With 250 of them, some five are always in a pause.
The gateway stood still for 2 s every two minutes, for the full collection that Spark's cleaner asks for. It is now concurrent.

## What followed

| Found | Done | Timed at this size |
|---|---|---|
| 107 s of calls for each file | A folder is verified by one listing, and small files are loaded over fewer connections | No |
| The layout's tail, while slow machines first touched their heaps | Executors touch their heaps when they start, and the next day's layout is a merge | No |
| Binary searches for keys | A directory of each shard's keys | No |
| Long reductions all end last | [The oldest goes first](../decisions/long-reductions.md#the-oldest-of-the-long-ones-goes-first) | No |
