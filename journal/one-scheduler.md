# One scheduler

## The problem

A night's query passed six gates that knew nothing of each other: the command line's agenda, the gateway's admission, the pool that moved executors, and
queues for turns, memory and scratch space. Each waited in its own way, mostly by polling. Two had a timer that let everybody through, because otherwise
they deadlocked. The deadline reached none of them.

## What replaced them

One state machine takes events and returns decisions ([architecture.md](../docs/architecture.md#the-scheduler)). These choices were reasoned, and not raced:

| Choice | The rival | Why |
|---|---|---|
| A round gets tasks, memory and scratch space in one grant, before it maps | A grant before each step | A query that holds one resource and waits for another can deadlock. Now only the disks can, and that is detected and refused |
| A query's later rounds never wait for tasks or memory | A grace period, as before | All of a query's blocks are mapped before any joins, so its first grant is idle while the second waits |
| Nobody waits while the measured cluster idles | Trusting the books | A client that reads slowly holds a grant and uses no core |
| Long joins leave a quarter of the slots | Pre-empting them | A task that has been ended cannot be added again, and a join works on idle cores anyway. Only a runaway loses tasks |
| Slices stay with a scheduler for each join | Claims as events on the one thread | Claims come by the thousand each second, and concern only their own join |

The order within a batch is [the old one](night-order.md), with two additions. A join of whole tables starts first, and a batch that is going to be late takes the shortest first.

## On real machines

2,000 varied queries over 192 million transfers, on 8 eight-core VMs. **Each row is one run,** cold, and runs on such VMs differ by up to a third. All gave the same digest of their results.

| Build | Queries in flight | Seconds | Executors' cores busy | Their CPU seconds |
|---|--:|--:|--:|--:|
| Six gates (`167f65e`) | 32 | 388 | 43% | 10,729 |
| One scheduler (`2c73bdc`), in JVMs that had loaded the data | 48 | 299 | 49% | 9,278 |
| And joins of whole tables first, with a higher limit (`d296cdc`) | 96 | 276 | 54% | 9,534 |
| **And long joins spread over all the machines (`b606408`)** | 96 | **224** | 63% | 9,056 |

In the first two, the night ended with one triangle that ran for 80 to 130 s on three of the eight machines. The planner gave a query in a crowd a small grid, to save copies.

**Our wrong guess** was that starting it first would be enough. Its three machines were then saturated for most of the night, and every other query's passes went at their pace.
So a long join on a few machines takes as much from the others as one on all of them, and the planner now prices it so. The higher limit was not measured by itself.

Interactive reductions got threads of their own, and single cells a preference for the least busy machines. Neither was measured by itself, and the watchlist query beside the night
was no faster in the median than before: 0.58 to 0.80 s against 0.47, on busier machines.

**What still idles.** No result is out in the first 50 s, while the queries are checked, the layout is built and the covers are reduced; the cores are half busy then. Afterwards
the executors use about 5.7 of 8 cores, and the VMs' network takes most of another.

**What a loss costs.** With a worker's power cut the night took 344 s, and with the gateway's 422 s. The layout was back within 30 s of the worker's loss, but results came slowly for another 50.
The likely cause is that every cover and every reduction in flight begins again, and longest-first keeps the dearest ones in flight for minutes. The next things to try are keeping
covers' survivors on two machines, rebuilding only the lost shards, and starting fewer long queries at once.

## The simulation

`SimulatedNightTest` drives the real state machine and the real schedulers of slices, over real plans. One night in fifty has 2,000 queries on 250 or on 1,000 machines.

```
mvn test -pl core -am -Pfull -Dtest=SimulatedNightTest -Dnights=10000 -Dsurefire.failIfNoSpecifiedTests=false      about 70 core-minutes
```

It found four faults in the scheduler:

- The round of a query that had been cancelled was taken for an interactive one, and started out of turn.
- A batch's round was refused after ten minutes, although it only had to wait for the disks.
- A runaway was held to one core for each task while the other cores idled.
- Tiles that were written during a measurement counted twice, which refused a round in 1 of 10,000 nights.

Its limit of 24 hours was wrong for nights whose only machine is twenty times too slow. Time now counts at the cluster's pace, and no quarter of an hour may pass without a task.

We planted 13 defects in the source, one at a time, and 200 nights caught each. Among them were a forgotten promise of disk space, a limit that was one too high, and lost slices that were not queued again. Five more are planted in the test itself.

The simulation has no layout, no map outputs to lose and no network. Passes are only a delay.
