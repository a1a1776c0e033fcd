# A crawling machine counts as a dead one

## The problem

A machine whose executor was paused 90% of the time cost a night 27 to 54 s, where a dead one cost 2. [Shards already moved by speed](recovery-by-shard.md), and that should have helped.

It could not, because a paused executor costs *latency* and not work. Each step of each reduction waits for every member, and a member that is asleep for 0.9 s holds the step up by that much whether it has sixteen shards or one.
It always keeps one. It also goes on leading reductions, relaying the driver's commands and taking Spark's tasks. Its heartbeats come once a second, so it is never silent for long.
Besides, its speed was the time that its threads spent inside passes, which misses each pause that falls between two, and it took two measurements 3 s apart. These causes were read from the code; only their sum was measured.

## Options

| Option | |
|---|---|
| Weigh by the time that steps wait for a member, and allow it no shard | It mends the layout only. Tasks, relays and tiles would each need the same |
| Judge by late heartbeats | A long collection makes them late too, and so does a busy gateway |
| Dismiss the executor, as a silent one | Its successor starts on the same machine, gets work, and costs a second loss. Rows that only it has stored would be gone |
| **Let it measure its own pauses, and withdraw it** | Every part already treats a withdrawn executor as lost, within the same budgets. It stays alive, so its heartbeats show when the machine has recovered |

`PauseMeter` ticks every 20 ms. A tick that is late by 120 ms or more has found a pause, less what the collector took, and not at all if the process was computing meanwhile. The last rule covers a long loop that holds the other threads at a safepoint.
`PauseTracker` adds up what exceeds a third of the time, and withdraws at one second. One heartbeat counts for a second at most, so a single freeze never does it: by the time that it is told, it is over.

A withdrawn executor is replaced and not taken back, since much code relies on a lost executor's id never returning. The price is a cold JVM.

### How often

At first only the cap of a quarter limited withdrawals. On shared virtual machines a fifth may be short of processors at once, and others a minute later. All 50 of 250 could then have gone within a second, and a query is sure to survive only one loss. Three bounds were added after the measurements below, from reading and from simulated clocks.

| Bound | Why |
|---|---|
| A tick must be late by 120 ms, not 40 | A processor quota stops a process for most of each 100 ms. It hits the executor with the heavy cell, and would follow that cell to the next one |
| Nobody goes while over three are being paused | The steps would still wait for the others |
| Nobody goes for 24 s after any loss, and that doubles with each withdrawal in a row | Pauses that wander to another machine every 5 s cost a night of 300 s four executors. Each withdrawal restarts the reductions in flight |

The price: a machine that crawls just after another's death, or in a crawling rack, is waited for.

## Measured

`bench/run night --machines 4 --cores 2 --transfers 2e6 --queries 300 --kill worker --crawl`, with the fault halfway, on 8 cores of a computer whose load was 50 to 150. Each run is listed, in its order. The first of each build had colder JVMs.
"Second half" is the night's end less the median query's end, which is when the fault strikes.

| Seconds | Killed | Crawling | Second half, killed | Second half, crawling |
|---|--:|--:|--:|--:|
| Before | 54.5, 21.0 | 41.4, 37.1 | 7.7, 6.1 | **22.6, 20.8** |
| With the withdrawal | 38.7, 24.0, 25.3 | 28.7, 21.6, 28.5 | 9.6, 6.1, 8.7 | **9.7, 7.5, 8.7** |

Each crawling executor was withdrawn, and no other. The layout was mended 0.5 s later. It takes two pauses to be sure, so a crawling machine still costs up to 2 s more than a killed one, and less than one that loses power.

`faults/run layered --seed 3 --machines 4 --kinds crawl_executor --faults 3` kept every promise. Each executor was withdrawn within 3 s, and had been replaced before the next.

## The slices that it has begun

Help reaches only the slices that wait. Those that an attempt has taken are part of its output, so one simulated night in 4,000 waited for hours.
Running them twice would need a way to take back rows that a task has already handed on. So the round stops the task, and counts its executor as lost for this round alone (`StragglerFilter`). The retry budget then grants each repeated fetch, as after a death.

That spends the budget's cover, so it needs three things. A pass must have shown the executor to be very slow, since a heavy cell looks the same from inside a round. Nobody else may be working. And the round must have waited for 10 s, or for a minute if a further loss would then be uncovered.

A simulation of a slow machine *and* a lost one then ran for over an hour in 5 rounds of 3,000. The lost work had landed on the slow machine, since after a loss nothing looked at speed. Now it goes to another.
One round remained, because a recall at first asked that any loss be covered. It needs only the straggler's.

## Processors that differ

Speeds were taken against the median member, and nobody counted as faster. So where 60% of the machines have half the speed, no shard moved. They are now taken against the fastest third.
By arithmetic, a pass on 250 such machines then takes as long as 12 shards on a slow one, and not 16. That was not measured. Against the very fastest, a member could get twice an even share, which the reserves for a loss do not cover.

## Limits

- A machine whose processors are starved, but which wakes a sleeping thread at once, shows no pauses. It only gets fewer shards.
- A paused DataNode still slows the writes that reach it.
- A join knows an executor to be slow only from a grid's pass of the last minute. One that slows down later keeps its begun slices, unless it is being paused.
