# Moving executors between gateways

**Superseded** by [One active gateway](one-active-gateway.md).

## The problem

An executor belongs to one driver, and a 4 GiB machine has room for one. A lone query should have them all, and two busy gateways
should share. But an executor holds compiled code and the night's shared columns, and losing one costs a query its slack.

## Options

1. **Spark's dynamic allocation.** Not built. It lets an executor go when it has been idle, not when another gateway needs it, so a
   busy gateway would keep everything; and it grows by pending tasks, while the planner needs its executors before the first.
2. **A leader that hands them out.** Not built: one more thing to fail over.
3. **Each gateway works out its own share** from what the others say five times a second. Chosen; `ExecutorQuota` is the whole rule. A gateway
   with too many stops admitting, lets its queries end, and then lets the newest go. An idle one keeps them warm until another asks.

On a local cluster of four one-core machines, with two clients running the triangle at each busy gateway (one run, on a shared machine):

| Change | The gateways showed it after | With Spark's 5 s delay |
|---|--:|--:|
| A second gateway becomes busy: 4 + 0 to 2 + 2 | 3.8 s | 16.6 s, with cold queries to drain |
| One of two falls idle: 2 + 2 to 0 + 4 | 12.4 s, of which 10 s is on purpose | 16.8 s |
| The queries move to the other gateway: 0 + 4 to 4 + 0 | 2.0 s | 5.7 s |

None of that run's 256 queries failed or shuffled more than its estimate. The slowest took 10.5 s.

## What failed, and wrong guesses

- Spark counts an executor that has hung up as alive for 5 more seconds, in the hope of hearing why. A gateway that had let its
  executors go still saw them, and admitted nothing meanwhile. We wait 200 ms.
- A query waited up to 15 s for as many executors as the cluster has machines. With one machine dead, that was every query after a
  pause, and the whole cost of a failover. It now waits only while some are on their way.
- Adding up what each gateway holds counted executors on the move twice, and showed a cluster of 4 as 8.
- A gateway drained for 15 s, admitted for 15 s, and so on, and let executors go only while it drained. On a computer with five times too
  much to do, the short fault run (seed 1) then had a query refused at the other gateway. A night's queries had been admitted between two
  drains, and the gateway kept its executors for the last 10 s with nothing to run. Now executors go as soon as nothing runs, and a drain for a
  peer that has none lasts as long as that peer's queries can wait (`DrainPolicy`). The price is that the gateway's own queries may wait
  a minute, not 15 s.

## Waiting has bounds

With every worker frozen, a query was refused with exit code 3 after 73 s: 12 s to give up on the executors and 60 s of waiting. With
every DataNode frozen, a query and a load were refused after 43 s and 46 s.

A query longer than the other gateway's minute of patience keeps its executors, and the other gateway refuses. We prefer that to
taking them away, which would fail the query after all its work.
