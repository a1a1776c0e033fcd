# What a query costs the gateway, and what grows with the cluster

## The problem

A night of 300 s allows a query 0.8 s of the gateway. On 32 machines a securities query took 2.1 s, and [lanes](wide-jobs.md) had removed most tasks without lowering that. Nobody had profiled it.

We sampled a gateway with async-profiler: 40 securities queries at scale 2, magnified 3,000 times, on 6 local executors, after two other such nights. The machine's load was 100 to 230 on 32 cores.
**Counts can be trusted, and CPU times only within a third:** planning, which did not change, reads 272 ms before and 178 after.

| For each query, ms | `e7dc444a` | `c7179403` | Grows with |
|---|--:|--:|---|
| Planning | 272 | 178 | Nothing |
| The JVM's compilers and collector | 293 | 252 | Nothing, and it falls as the night goes on |
| Messages | 174 | 65 | Executors and partitions |
| Launching wide jobs and passes, and reading their results | 33 | 18 | Executors and partitions |
| Spark's scheduler and listeners | 37 | 20 | Tasks |
| Answering the client that watches, twice a second | 153 | 86 | Time |
| Other | 79 | 40 | |

We had expected repeated planning, plans' serialisation or listeners. Repeated planning is real and small: opening a plan twice takes 10 ms, and reading its scans four times 20. We left it.
**What cannot last to 250 machines is that each executor sent the gateway 85 requests for each query,** most of them Spark's bookkeeping of stored blocks. Lanes had removed the task of each partition, and left its reports.

## The requests

The profiler counted the calls of Spark's RPC by their callers, on one executor and on the gateway, for the same 40 queries. Each change has rows of its own, so these are its gain by itself.

| For each query and executor | Before | After | By |
|---|--:|--:|---|
| Reports of a stored block | 27.9 | 1.2 | Unlisted blocks |
| Asking where a cached block is, before computing it | 15.0 | 0 | `KeptInputRdd` |
| Asking for peers, before each copy | 5.9 | 0 | One partner |
| Grants for a heavy key's rows | 8.3 | 3.0 | Counting all shards at once |
| Reports of fetched bytes | 18.1 | 20.0, and then under 0.2 on 9 executors | A lane's go with its job's answer |
| The gateway's removals of broadcasts, shuffles and stages | 4.6 | 0 | `BlockSweeper`, and the tree |
| **TCP segments of a query, on all 6** | **2,331** | **998** | All but the last change to the reports. With it, 396 on 3 executors and 678 on 9 |

### Stored rows

| Option | |
|---|---|
| Lanes gather their reports, and the driver enters them in Spark's list | Still a call and four listeners' events for each partition, and a late report could outlive its removal |
| Copies over the peer port | It would need streaming for large blocks, which Spark's transport has |
| **Spark's store and transport, without its list** | A partition's result names its two holders. The executor that takes a copy would report it, so a bit in the block's number says not to |

Only rows that come from a layout are unlisted, and none where dynamic allocation or decommissioning reads that list. After a loss the driver asks the executors what they hold.
Since the driver now knows a grid's computed inputs by split, later passes reach them by one call to each executor, and need no lanes.

Spark draws a peer for each block. So it connects every pair of executors, and any two losses destroy some block. With one partner, two losses do so only if they are partners. The price is that a slow partner delays all of an executor's copies.

## Shuffles and broadcasts

| Option | |
|---|---|
| A shuffle and a broadcast of our own | Their recovery, checksums and adaptive plans would be written again |
| One request for all of an executor's readers | With at most 1,000 partitions that saves a factor of 4 at 250 machines and nothing at 1,000, and lanes would wait for each other |
| **Replace only the fetch, and let Spark fetch whatever is left** | Shuffle blocks are read as tiles are. A broadcast's pieces are put where Spark looks first |

Up to 512 executors a shuffle's reader asks the mapper itself, since relaying would double the bytes. It still sends one request for up to 256 blocks, where Spark sends one for each.
A test of four executors shows that no connection then crosses their square. **Neither route has run on more than four executors, and no gain in time was measured.** `network_bytes` leaves out a relayed shuffle's second hop.

## Who still launched tasks

Two stages had 256 of one night's 438 tasks. **We guessed that they were checksummed shuffles, and let lanes write those. The count did not move.** The change is kept, since nothing reads a shuffle before it is whole, so it is safe.
The real cause was a `ROLLUP`: its total for an empty input is one constant partition, and one partition that lanes could not take sent the whole stage to Spark. Now only that partition goes. That night went from 10.9 tasks for each query to 4.4 on 3 executors and 5.0 on 9.

## The varied night on 250 machines

That run, of `9eabf64f`, cost the gateway 0.8 s and 15 tasks for each query. Its flight recording shows costs that no small cluster does:

| Of the gateway's Java samples | | Now |
|---|--:|---|
| Looking for a scope's parts among those of all 500 running queries | 7.4% | Each scope has its own |
| Serialising a grid's map outputs for each executor, and searching them at each request | 4.4% | Once for each version, and only after a loss |
| A table's newest version, from all its files, at each look at the table | 4.6% | Not changed here |
| TLS handshakes with DataNodes and supervisors | 6.8% | Not changed here |

Their gain has not been measured. Nor has that of naming classes in messages without their fields, or of one stream and one set of accumulators for all of an executor's lanes.

## Securities on 250 machines

The same 40 queries ran on 3 and on 9 executors at `775127c8`, once each, as the second night of their JVMs. Planning took the same time in both, so they can be compared.

| For each query, ms | 3 executors | 9 | For each further executor | 250, by extrapolation |
|---|--:|--:|--:|--:|
| Planning | 213 | 215 | | 215 |
| Messages, wide jobs, Spark's scheduler | 86 | 121 | 5.8 | |
| Of that, heartbeats: 2.2 a second and executor, at 0.29 ms | 3 | 12 | | 25, in a query's 0.15 s of the night |
| The rest of it | 83 | 109 | 4.3 | 1,150 |
| Compilers and collector | 312 | 347 | | 150, about as in the varied night's 2,000 queries |
| The watching client, and other | 179 | 222 | | 20, at 0.12 cores |
| **All** | 789 | 904 | | **about 1,550** |

Before, 53 messages for each executor grew with the cluster, at 0.29 ms each, and jobs took up to 5 ms more. That is 20 ms for each executor, and 5.4 s at 250.
**So the estimate has fallen from 5.4 s to 1.5, and the aim of 0.8 is missed.** It rests on a difference of 26 ms between two runs in cold code on a crowded machine, so it may be wrong by a factor of two either way.
Tasks did not grow from 3 executors to 9. At full size they are the grids' own, which only a real run can count. No securities night has run on real machines since these changes.

## Under faults

`faults/run stored --seed 7 --faults 4`, with `directPeers=0`, gave 140 right results through four double losses, and broke one promise: seven temporary files outlived their queries.
A kept input that is read from another executor comes through a file, which Spark deletes only when the collector has found it. That was found by reading the code. The file now goes with its task.

## What is left

- A grid's join and the shuffle that it writes are Spark's tasks. So is all that follows a checksummed shuffle, and so are the readers of a shuffle that has lost an output.
- A checksummed shuffle's stored input is still listed, at three messages for each partition.
- Relays merge no results, so the gateway reads one answer for each executor and pass.
- Planning takes 0.2 s, against an aim of 0.1. Nothing was done about it.
- Each heavy key's partition still asks every executor whether it has rows, which the reduction could tell it.
