# A lost or slow machine costs its own shards

## The problem

A lost executor ended the layout. It was built again from nothing on the others, with the shards dealt out as `shard % members`, and every covering query and remembered verdict went with it.
On 32 machines of 8 cores the census, the layout and the first covering queries took 65 s, so that is about what one death cost. An executor that came later got no shards.

The same run showed a larger cost. At any time about 3 of the 32 machines had 45 to 60% of their CPU taken by their hosts, for 3 to 10 minutes each. Every pass waits for the slowest member, so the cores were 42% busy.

## Where lost shards come from

These were compared on paper, for 250 machines with 24 million rows each. The margin was too wide for a race.

| Source | Costs without a fault | After a loss |
|---|---|---|
| The twins in the other copy | Nothing | Does not suffice. One row in 250 of the lost machine's has both copies there, a heavy key's rows always do, and a table with one copy has no twins. It needs the scan as well |
| A replica | Twice the layout's memory or disk, and its bytes once more on the network, in every night | The quickest: under a second |
| **A scan that keeps only the lost shards' rows** | Nothing | Each machine scans its own splits again, at the 115 core-ns a row of [an earlier entry](storing-the-layout.md): under half a second on 8 cores. Then 16 machines each build one shard |

The scan's time does not grow with the cluster, and it is the ordinary builder with a set of shards to skip.

## Generations inherit

A generation stays what it was: fixed members, one exchange, lost as a whole. The alternative was to change the members of a running exchange, which would have reached every step, tree and link.
Instead the next generation *inherits*. Each shard has a storage of its own, which generations share by a count. So one mechanism serves a loss, an arrival and a slow machine, and for the last two the old generation serves until its queries have ended.

**Old and new shards must agree.** A twin is named by its position, so a shard that came out in another order would give wrong answers in silence. A whole rebuilding was at least consistent with itself.
The driver therefore keeps a checksum of each shard, and if one differs, it throws everything away.

**Covering queries** cannot be restored from twins either. Their copies hold different survivors, and a member that started from other rows could keep other rows than its estimate counted.
So each shard's survivors are also sent to a *deputy* on another machine, which doubles their memory. A cover that is under way when shards move is taken over when it ends. One that is under way at a loss begins again, as do the queries in flight.

## Slow machines

Every member runs every pass on each of its shards, so the time by the clock for a shard compares their speeds. The ratio of CPU time to clock time would be steadier, but misses a slow processor, a slow disk and a costly shard.

Our first guess was that speeds change too quickly to follow, so a move took six agreeing measurements and a scan. The monitors then showed that a machine stays slow for minutes. Now a moved shard is shipped as it is packed,
and shards move when two measurements in a row, 3 s apart, say that a pass would be 1.25 times as quick.

## Measured

Each is one run.

| Where | What | Seconds |
|---|---|--:|
| 250 machines of 1 core, 4,000 shards, 60 million transfers | The first building | 24.8 |
| | After a power cut: 16 shards built, 3,984 kept | 5.0 |
| | Eight moves of 7 to 62 shards, in the background | 3.6 to 10.6 |
| 32 machines of 8 cores, 512 shards, 768 million transfers | The first building | 37.2 |
| | After a power cut: 17 shards built, 495 shards and 44 covering queries kept | 6.0 |
| | Six moves of 10 to 27 shards, in the background | 3.4 to 10.4 |
| 4 local executors of 1 core, 32 shards, 4 million transfers, 400 queries | The first building | 4.1 |
| | From two busy loops starting on one executor's core to its first shards having left | 12 |
| | Two moves, which kept 7 and 10 covering queries | 1.0 and 0.3 |
| | After a kill: 9 shards built, 14 covering queries kept | 2.0 |

The night of 2,000 queries on the 32 machines took 420 s with the power cut and 379 s without, where it had taken 622 s. That is 1.11 times, from one run each, and one of its triangles had a costlier plan in the first.
Much else changed between those builds, and what the weights gain was not measured by itself.

## A failing disk

A full disk makes its executor leave, but the replacement of one that damages files would start on the same disk. So such an executor stays alive for ten minutes, gets no task, and counts as lost.
It takes two findings, the second in a file that was written after the first, since one blow may damage many files. A damaged file of a layout takes the executor's shards away at once, for a minute, and then for twice as long each time.

## A large cell on a slow machine

A second copy of a cell was refused because it would spend the rows that are kept for losing the first. But with two copies, neither holder's loss costs those rows. `RetryBudget.affordsSecondCopy` counts so, and one helper is allowed
if the executor is known to be slow, or if a round that is alone has over ten minutes left. That helps a join of one cell. It cannot help one of two cells with half of the rows each, since the other's loss would then be uncovered.
Of 25,000 simulated rounds, seeds 15326 and 16315 still pass the hour for that reason.
