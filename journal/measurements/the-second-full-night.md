# The full night ends, in 367 s

One run of `e0b0fe3b`: 2,000 varied queries over 6 billion transfers, on 250 shared VMs of 8 cores and three coordinators, with security and default settings. A worker lost power at 296 s.
[The ladder](the-ladder.md#the-second-full-night) has the question. `bench/results/250-machines-6-billion-e0b0fe3b.json` is the record, and the series beside it has each machine's speed and run queue in each second.

**All 2,000 results were out after 366.6 s, so the goal of 300 is missed.** No query failed or ran twice, and none shuffled over 1.065 times its estimate.
**No checked answer was wrong.** Of 1,112 answers 235,059 rows were compared exactly, and the other 888 were held against lower bounds. The digest of all 494,900,845 rows is that of the earlier night on 128 machines, which had other plans and no spares.

The nodes were restarted after the load, and the night began about 100 s later, when the cluster's warm-up was in its third round. [The first full night](the-full-night.md) had no restart, and was stopped at 680 s.
Hosts took 4% of the cores this time and 9% then, so not all of the gain is ours.

## The limit

| | Seconds | How it was counted |
|---|--:|---|
| **The workers' cores, if all were busy** | **115** | As for the first night. This run used 247,000 CPU seconds with the spares and the loss, which is 123 s, where the first had used 374,000 |
| The network | 58 | 3,778 GB at 260 MB/s for each machine |
| **The gateway's 8 cores** | **196** | 1,565 CPU seconds. Its machine's kernel and tunnels took about 1.4 cores more |

The night is 3.2 times the first, and 1.9 times the last.

## The table

Times are seconds from the append's start, and the columns are defined as [before](the-full-night.md#the-table). Waiting for a disk was 0.6% at most. In a phase that ends at a barrier or runs into the next, all machines seem to finish together.

| Phase | Half | 90% | Last | Computing | Sending | Taken by hosts | Waiting | For what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| The append, 0 to 17 | 11 | 17 | 17 | 5% | 5% | 2% | 88% | The gateway | Chance |
| Check of a sample, and design, to 37 | 34 | 34 | 35 | 9% | 4% | 2% | 85% | The gateway, at 5.3 cores | Chance |
| Layout, first copy, to 55 | 45 | 46 | **54** | 29% | 14% | 4% | 53% | Links, and then the slowest machines | Slower machines: hosts took 31 to 55% |
| Layout, twins, to 74 | 72 | 72 | 73 | 21% | 5% | 3% | 72% | The same, at each of its barriers | Hosts took 31 and 58% of two of the last three |
| Choice of covers, to 84 | 84 | 84 | 84 | 38% | 8% | 3% | 51% | The gateway. The triangles began to map | All go on |
| Covers, triangles and the sending of spares, to 196 | 184 | 187 | 194 | 55% | 10% | 5% | 30% | The slowest machines, and the triangles' tiles. The first result came at 125 | Hosts took 16 to 37% |
| Reductions with two holders, to 225 | 225 | 225 | 225 | 36% | 8% | 4% | 52% | Probably the passes' round trips: the median executor had no queue | All go on |
| The other 1,650 results, to 367 | 337 | 339 | 345 | 35% | 8% | 5% | 52% | **The gateway** | A tenth to a quarter more work. The last 20 s were the gateway's alone |
| **Results** | **291** | **353** | **365** | | | | | | A chain with 1.8 million rows, and rings of eight that the loss began again |

The typical query took 36 s from its start, and the slowest 1% over 254. The triangles ended at 185 and 247 s, and so no longer made the tail.

## What stands in the way

**1. The gateway, for the last 140 s.** From 225 to 357 s it published 1,615 results in 672 CPU seconds, or 0.42 s each. Its machine had about 7 of 8 cores busy, and 26 to 40 threads ready to run.
Of about 490 queries in flight, 140 to 410 waited for their join's job, and the executors' tasks mostly waited for the gateway's answers. The median executor had no pass queued at any time.

No one step has that time. By the threads' CPU clocks, the queries' own threads took 275 s, messages and their handlers about 105, the collector 65 and the compiler 35.
A third of the threads that could run were starting another thread, two for each HDFS file and one for each job. On four machines a warm query costs the gateway 0.12 s, so **we were wrong to think that nothing there was worth removing.**

**2. The gateway was idle before that.** From 84 to 196 s it used 2.5 cores, and only 143 results came. All 294 places waited for reductions, presumably nearly all for a covering query.
Covers are 44% of the passes' work, so the workers' heavy phase and the gateway's follow each other, where they could overlap.

**3. The spares took 112 s,** against 11 and 27 in the rehearsals, so the covers ran without them. They are sent with a barrier after each copy, beside the triangles' tiles. One machine had 60% of its cores taken by its host, and sent at 65 MB/s where the median one sent at 112.
From 175 to 196 s, 13 machines were saturated while the median one used 2.7 of its 8 cores. That is the pace that spares were built to cure.

**4. The start took 125 s,** where 80 were allowed and the first night took 227. The workers computed for about a quarter of it.

| To try next | It could save, by arithmetic |
|---|--:|
| Let queries without a cover use the places of those that wait for one | Up to 60 s, which is what the gateway left unused, if the workers have room for it |
| Write small results without a thread for each file, or let the executors write them; or give the gateway 16 cores | Up to half of the last 140 s |
| Use each spare as it arrives, and send them before the triangles' tiles | Perhaps 30 s |
| A standing layout, as on any night but the first | 47 s, less a merge |

These overlap, and none has been tried. The machine time that we may borrow does not cover another run of this size beside one on 1,000 machines.

## What worked

Once the spares were there, 264 to 381 of the 4,000 shards were with their deputies. The slowest executors ran at 0.2 to 0.4 of the mean speed and kept 2 to 7 shards, and **no executor's queue was over 0.8 s** in any of the lines that were logged until the loss.

After the loss the queries were without a layout for under 6 s, where the first night took 14. The new generation took 3.9 s, kept all 4,000 shards and 46 covering queries, and moved no row. Its 32 new spares followed in 10 s.
