# One scheduler

## The problem

A night's query passed five gates that knew nothing of each other: the command line's agenda, the gateway's admission, and the driver's queues for turns,
memory and scratch space. Each waited in its own way, mostly by polling, and the deadline reached none of them. We saw three consequences at `db1bdbe5`:

- Beside one unbounded fan-in, 1 of another analyst's 8 queries was done after 159 s. Alone they take 50 s. Spark shares slots only as tasks end, and those never did.
- 32 queries were in flight, on 4 cores as on 2,000.
- A watchlist query of 0.15 s took 4.2 s at the 99th percentile beside a night.

`9338e7d7` had a scheduler that never reached the main line. We took over its state machine, its queues and its simulation, and wrote the rest anew.

## Taking cores from a runaway

These options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| End the join's tasks early, down to one for each executor, as `9338e7d7` did | A task that has ended cannot be added again. Five runaways still keep five of an executor's eight slots, or all four of a laptop's. It serves only our own joins |
| Kill the tasks, and keep their stage from new slots | Their work is lost, and what they fetch again counts against the estimate. An honest triangle is no different from a runaway for its first minutes |
| Cancel the query, and run it again at the end | The same loss, for each honest heavy query. An interactive query cannot be run again behind its client's back |
| Lower the threads' priority | It needs a JVM flag, and root to raise it again. Spark reuses the threads |
| **Pause the tasks, and lend their slots** | Kept. No work is lost and no row moves twice, so a wrong guess costs little |

A task pauses where it already looked for a kill. `CoreThrottle` gives the query its share as a token bucket, and beyond that whatever the rest of the process left unused in
the last 200 ms. That is decided on each executor, since the driver's measurements come too late to fill short gaps.

Spark has no way to lend a slot. `SlotLoans` changes the backend's count of free cores by reflection, on the thread that owns it. We considered starting executors with twice as many slots as
cores instead. But a pool cannot limit tasks by executor, and the planner, Spark's parallelism and its memory all count slots.

**Our first loans fed themselves.** They stood for as long as a query was held, and a held query could take a slot whenever one was free. With short tasks it took those that it had lent,
and so lent more. In `test_crowd.py`, 20 tasks ran on 4 cores. Loans now exist only while another query has a task to start, and `RunawaysTest` has the case.

**The thresholds are judgements.** Five runaways should cost under 15%, so the credit is 1% of the night. A query with a single task would end the night alone if it were slowed, so it keeps a core while
that is affordable. A night in which all queries are long would have all of them held in turn, each keeping its memory. So the credit is at least five times the mean, and at most 8 are held.

## The night's order, while the night still runs in the client

The scheduler must know all 2,000 queries to order them, and cannot keep 2,000 threads and plans waiting. So the client tells it only names, analysts, shapes and weights, and
asks whose turn it is whenever a query has ended. That costs one more call for each query at most. When the night moves into the gateway, `TurnTaker`, `BatchTurns` and `CALL turns` go, and its runner holds the leases itself.

The order is [the old one](night-order.md), with two additions. A night that is late takes the shortest first. And a shape that has not run is ordered by a weight, since on 32 machines the night had
ended waiting for single heavy queries. The weight's gain has not been measured.

On those 32 machines, before this change, 192 queries in flight were no faster than 32, because a few slow machines set the pace. So the window starts small, and grows only while cores idle. It does not yet notice that growing has stopped helping.

## Rounds

A round gets slots, memory and scratch space in one grant. With a grant before each step, a query could hold one resource and wait for another, and two of the old gates had timers that let everybody through for that reason.
One timer is left: a round passes if no other query's task has run for 5 s.

## Planning

A query is parsed and analysed before the scheduler can know of it. `PlanningTurns` lets an analyst have as many in that state as they may run, and the others wait. The earlier limit could only refuse,
and only after 10 s. It stays for statements that are no queries, since the calls that watch and cancel queries must never wait.

## Measurements

`bench/run crowd --machines 4 --cores 4 --memory 8g --transfers 12e6 --runs 1` at `5aa48b10`, on a quiet computer of 32 cores: 2,000 varied queries of 400 analysts. **Each row is one run,** in this order on one
cluster, which was still getting faster. The nights agreed in every query's number of rows. The values were not checked, and the old build was not timed.

| Night | Last query ends | Executors' CPU seconds | Busy |
|---|--:|--:|--:|
| Cold | 100.7 s | 1,135 | 70% |
| Again | 60.2 s | 625 | 65% |
| Beside five runaways | 60.3 s | 880 | 90% |
| Beside analysts who ask 3 watchlist queries a second | 56.4 s | 546 | 61% |

The runaways cost the others 1.00 to 1.07 times, by which neighbour is taken for the night alone. But a third of the cores had been idle, and that is what they got. On saturated cores the thresholds
should cost about 10 s and a quarter of the next 30, which is more than 15% of a night under two minutes. Only one of the five had been held for long enough to be named when the others ended.

The watchlist query took 0.19 s alone. Beside the night, 179 of them took 0.36 s at the median and 0.93 s at the 99th percentile, which is 4.9 times. The extra slots and the passes' head start were not timed apart, nor was this timed while a worker dies.

**We missed 85% busy.** We have not found where these cores idle.

On 32 machines of 8 cores, a first version let the window grow to 384. Cores stayed 40% busy, and the heaviest reductions, which go last on an executor, all ended in the night's last half minute. So the window now stops at 128 there, which has not been timed by itself.

## The simulation

`SimulatedNightTest` drives the real state machine and the real schedulers of slices, over real plans. One night in fifty has 2,000 queries on 250 or on 1,000 machines.

```
mvn test -pl core -am -Pfull -Dtest=SimulatedNightTest -Dnights=10000 -Dsurefire.failIfNoSpecifiedTests=false
```

Seeds 0 to 3,999 were run, in 31 core-minutes. **Seed 510 fails:** its night makes progress, but takes over 24 hours. One of its 32 machines is 20 times too slow, and each of its long joins waits hours for
the last few tasks, while the next waits for that join's scratch space. A slice that a task has begun is never given to another.

An earlier run found a query that was held for one step although it was alone, which is mended. It also rejected a right decision: the check had no exception for an interactive round that is refused after ten minutes.

Seed 50 hung at first, and the fault was the model's. It fixed a held task's speed for a whole slice, so that one which was let go stayed 2,000 times too slow. Speeds are now reviewed every 10 s.

Six defects are planted in the test, and each is caught. The simulation has no layout, no map outputs to lose and no network, and passes are only a delay. Its loans of slots are a model of `QueryPool`, which is tested on a real Spark.
