# Probes on clusters

## The problem

On the same 32 cores, the small securities night took 3,148 CPU seconds on four local machines and about 1,040 embedded. A cluster was denied probes, and with them lookups that are folded into hops,
stages for paths and for filtered groupings, and large stages that stay in place. Scans of Parquet were a fifth of its time.

The only obstacle was the ledger. On a cluster every block must have an estimate and a count of its own, and a join of plain tables may not be told a bound. A block of probes had an estimate of 0 and no count.

## What a block of probes is charged

| Option | |
|---|---|
| Nothing but what crosses the network | Inputs that lie together move nothing, so the block would have no count. Cells and grids count their local rows too |
| Every input once, as [first planned](vector-joins.md#why-blocks-stay-multiway-on-a-cluster) | A star over 6 billion rows that stay in their shards would report 6 billion rows shuffled |
| Each task asks for its rows | A message for each task, and lanes have no tasks |
| **Every input but the largest, once, on the driver, from the survivors' counts** | Built: `ProbeAccount`. A broadcast block does not count the input that stays either |

These were reasoned, and only the last was built. Copies, exchanges and shards that are read on another executor were already granted as they move, as other rows. That is unchanged.

**The estimate.** Over plain tables it is the charge plus what `ShuffleBound` gives for the block's plan: each copy for every machine of the cluster, the exchange, one read of every survivor on another executor,
and the third that a loss may need. The query's bound then leaves the block out, and the other rows borrow from the block's budget. The estimate is thus well above a calm run's rows.
If an input is computed, the block's estimate is only its charge, and the query's bound has the rest. If the figure over plain tables is over 16 times the likely rows, the block gets a grid.

**A fork that came back.** The fault suite found a join of three plain tables that was told a bound: one lookup had been folded into its hop, as a join before the block. So on a cluster, hops are folded only where an input is computed.
**It is lifted for lookups that move no row** (`InPlaceJoins`): all those of a single cell, and those of a grid whose two sides lie in one shard. Such a lookup is a part of its atom's scan, so the block is counted first, and its estimate stays exact.
That folds 8 of the 156 such blocks of three small nights, one of them only in part. Four layered queries that have one took 4.7, 4.2 and 4.2 s of the executors' CPU, against 5.0, 4.7 and 4.8 s, in turns on a warm cluster. The fold ran second each time, which favours it.

**A grid over plain tables still folds no lookup that needs a copy,** which cost two of those blocks, and will cost more at full size. The copy moves rows before the grid can count its own. To give the block a figure as probes have, it would have to reckon
with a copy of each row for every executor, and so pass the limit of 16 times the likely rows on all but the smallest clusters.

- The bound knows such a block by the identity of its top node. A tag would survive the optimiser, and might end up on a node that has more below it.
- A plan that runs a second time is another statement, and gets a bound.
- Probes are known at the reduction, which may come before their statement has a ledger, or after its estimate was told. `RowLedger` hands them over in the first case, and the estimate is told again in the second.
  The statement needs them to refuse copies for a cluster that has outgrown the estimate.
- The estimate is not held against an analyst's limit, since most of it is a reserve.
- In one process no shard is ever fetched. There the charge stays 0, and the query is told a bound, as before.

Reading the code showed a hole that clusters would have inherited. Where all guests are small enough to copy, nobody counts their partners, so the host could be exchanged after a join had multiplied it. Such a host now moves only before its first lookup.

**The fuzzer** demands that a block shuffles its estimate, less a reserve. Probes never do, and first went under its capped excuse for ceilings, which one fuzzer then passed. Now their estimates count as reserve,
so a query's other blocks are held as before. A query that moves more than its estimate still fails.

## The other forks

| Fork | Now |
|---|---|
| `StageChoice`, and large stages that stay in place | They asked whether probes are allowed, and so follow |
| `RepeatedKeyFinder` | It runs on a cluster. Its hashes are a statistic, and the first query counts their bytes. The limit of 200 million rows stays, so a full night's largest table does not use it |
| `QueryReducer`, survivors or a fold of the files | Reading the files is weighed against a grid's copies, the cube root of the executors. One executor chooses as before. The weight is reasoned, and not measured |
| `ShuffleBound`, counting few strings | Always |
| `WordExchangeExec` | Left. Compression is no route, and a cluster's blocks cross a network. Storing the input of an unrepeatable shuffle is the price of a loss |
| `BroadcastProbe`, making the table ahead | Left. It is no route either, and would need a job on each executor |

Plans still follow the `ClusterModel`: a copy must pay for all executors, and costs one more move where the driver is a process of its own.

## The gate for stages

A layered night once left one of eight workers with 159 MB of 23 GB. Clusters now store more stages, so `StageGate` admits large ones while their forecasts fit half the free scratch space.
A forecast is the largest input's rows at the stage's width, for each stored copy and one that is laid out. It is corrected once the stage is stored, and held until the query ends.

A round's lease would not do, since a stage's own rounds would be refused for its reservation. A query that has passed never waits again, so there is no circle at the gate.
It may still wait for its client, or for the files of a query that stands at the gate, so no wait there is longer than ten minutes. The gate has not been tried on disks that fill.
