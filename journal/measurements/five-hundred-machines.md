# 500 machines, ten of which lose power

We wanted 1,000 machines, but no more than 500 could be had. [The ladder](the-ladder.md#1000-machines-of-1-core) has the questions. **Nothing here has run among more than 497 executors.**

Both runs are of `3900d7bf`, with security, on the same 497 shared VMs of 1 core and 4 GiB and three coordinators of 8 cores. Their traffic passes through tunnels that use their own cores, and a tunnel is opened only when it is first needed.
The night is [`mixed.py`](../../bench/mixed.py): 200 queries over 60 million transfers, with both unfiltered triangles and 20 layered hunts. The workers' nodes were first started once a NameNode and a master listened.
Each figure is one run, and `bench/results/500-machines-*` has the records, and the series of the first.

| | Everything relayed (`directPeers = 0`) | The default settings of that build |
|---|--:|--:|
| The nodes | Had generated and loaded the tables | Had just been restarted |
| The night, s | **246** | **706** |
| The first result, s | 110 | 364 |
| Power cuts | Ten at 155 s | Three at 340 s, to end a stall, and ten at 498 |
| Queries that failed or ran twice | 0 | 0 |
| The most that a query shuffled, over its estimate | 1.10 | 1.17 |
| Spark's tasks | 5,119 | 236,991 |
| Sent, GB | 101 | 878 |
| The least free memory of a worker, MB | 2,034 | 18 |
| The plain triangle afterwards, on 451 cells, s | 27 | 12 |

The first column is the path of the largest clusters. **The second run stalled, so [that path now begins above 256 executors](../bugs/all-pairs-stall-500-machines.md),** and no longer above 512.
The plain triangle shuffled exactly its estimate both times, and its busiest worker had 1.03 times the mean. Its tiles are relayed under both settings, and we do not know why its times differ so much.

## The answers

**No checked answer was wrong.** 195 whole results were copied from each run, and the two runs agree in all of them. 177 of them equal DuckDB's answers as multisets, among them all 20 layered hunts and both triangles.
DuckDB did not finish the other 18 in the time that we had, and the records name them. One analyst's five results were not copied, since one has over 100,000 rows.
The plain triangle's count, 6,252,551, is also that of the earlier runs on 250 machines.

## The limit

| | Seconds | How it was counted |
|---|--:|---|
| **The workers' cores, if all were busy** | **100** | All their processes' CPU time. The executors' alone is 58 s, much of it the fixed cost of a cold JVM |
| The gateway's 8 cores | 42 | 334 CPU seconds |
| The network | 1 | 204 MB for each machine, at 260 MB/s |

The relayed night is 2.5 times the first. It has only 120,000 transfers for each worker, so it measures coordination, and says nothing about a full machine's rows.

## The table

This is the relayed run. Times are seconds from the append's start, and the columns are defined as [before](the-full-night.md#the-table). "Sending" is all that the workers' other processes did: the tunnels, the kernel, the DataNode and the monitor. No machine waited for a disk.

| Phase | Half | 90% | Last | Computing | Sending | Taken by hosts | Waiting | For what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| The append, 0 to 15 | 1 | 11 | 14 | 3% | 8% | 1% | 88% | The client and the gateway | They did six times the mean work |
| Check and design, to 32 | 32 | 32 | 32 | 5% | 4% | 1% | 90% | The gateway, at 2.2 cores | All go on |
| The layout, to 45 | 44 | 45 | 45 | 18% | 13% | 3% | 67% | Its barriers | All go on |
| Covers, triangles and spares, to the first result at 110 | 105 | 106 | 109 | 37% | 19% | 6% | 38% | Probably the slowest machine | Up to 1.7 times the mean CPU time |
| 61 results, to the power cut at 155 | 153 | 154 | 155 | 26% | 20% | 4% | 50% | The same | All go on |
| The loss, to 166 | 166 | 166 | 166 | 17% | 12% | 3% | 68% | The new generation, which moved no row | All go on |
| About 120 more results, to 228 | 223 | 225 | 227 | 27% | 24% | 5% | 45% | Probably the passes' round trips and the slowest machine | All go on |
| The end, to 246 | 236 | 238 | 246 | 11% | 12% | 2% | 75% | The cross-border triangle | One machine had 6.5 times the mean work |
| **Results** | **205** | **227** | **245** | | | | | | The cross-border triangle, and rings of eight |

The typical query took 161 s from its start, and the slowest 1% over 210. Hardly any result came for 25 s after the cut.

## What stands in the way

**One saturated machine.** From 45 to 228 s the median worker had 52% of its core busy or taken by its host, and one had 98%. Its executor used twice the median CPU time. With one shard for each executor, spares cannot relieve it, since every member keeps a shard.
From 134 s on, fetches from it failed although it was alive, and its map outputs were made again. One such task was then offered to other executors, and declined, 785 times in 107 s, until 4 s before the night's end.
We think that it waited for that machine's only slot, since its tiles were there. That was not shown, and nothing was changed.

**A machine that has lost many of its links keeps getting work.** That is the open half of [the stall](../bugs/all-pairs-stall-500-machines.md).

## Rehearsals

`faults/run spares` kept all 50 checks on seven local machines with `directPeers = 0`, through the loss of one holder of a shard and of both. The same night then took 94 s on 13 real workers with 6 million transfers and two power cuts, and its answers were not checked.
Reading the code beforehand found nothing that would stall above 512. **We were wrong to look only there:** the path below 512 was the one that had never met a layered query on so many machines.
