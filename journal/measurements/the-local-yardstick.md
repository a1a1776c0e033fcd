# A local yardstick for slow machines

[The full night](the-full-night.md) ran at 0.38 of its machines' speed, since every pass waits for the slowest of 250. No local benchmark showed that: the executors share all cores, so a waiting one lends its core to a busy one.
`bench/run pace` gives each executor its own CPU, and slows a changing few. [The benchmarks' manual](../../bench/README.md#the-pace-on-uneven-machines) has the method.

## `03198fe9` loses its pace there too

Each line is one run: 200 varied queries over 48 million transfers, on 10 executors of one CPU and 1.5 GB, with two more CPUs for all else. In each, the 20 checked answers were right.
Seconds count from the first query's start. CPU time is the executors', without their compilers' 20 to 25 s.

| Machines | Mean speed | Seconds | CPU seconds | Pace | Seconds to 90% | Pace to 90% |
|---|--:|--:|--:|--:|--:|--:|
| Even | 1 | 46.3 | 302 | **0.65** | 38.7 | 0.68 |
| Slowed, seed 1 | 0.82 | 69.6 | 331 | **0.48** | 59.6 | 0.48 |
| Slowed, seed 2 | 0.82 | 74.9 | 320 | **0.43** | 60.7 | 0.44 |
| Slowed, seed 3 | 0.83 | 88.8 | 345 | **0.39** | 72.6 | 0.39 |

The machines lose 18% of their speed, and the night takes 1.5 to 1.9 times as long. After a warm-up of 100 queries in place of 50, an even night took 38 s.

**The computer was not quiet.** A compiler was seen on some of the executors' CPUs during the run of seed 3, and may have been there in the others. So the benchmark now reports what other programs used of those CPUs.
Two later runs lost 231 and 429 CPU seconds that way, and their times say nothing. One had `--kill` and the other `--spell 8`, and both gave right answers.

## Where it differs from the full size

- Ten shards moved in 1 s, where a move at full size takes 14 to 30. That favours a build that moves shards by speed.
- Even machines are only 0.65 to 0.8 busy. The daemons' two CPUs were nearly full meanwhile, and the gateway used over one. A build that never waited for a slow machine could meet that limit first. More rows for each query would lift it.
- Up to 12 reductions at a time waited for memory for bitmaps. At full size 62 did.
- A paused executor stops all its threads for up to 38 ms, while a host takes each core by itself.
- 28 executors have not been run. [Two builds](../decisions/two-holders.md#what-it-gained) were timed on 26.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| SIGSTOP and SIGCONT | A cgroup's quota; spinning processes | A quota needs privileges. A spinner's share depends on how many of the executor's threads can run. Neither was tried. The signals' own cost is within the 6 to 14% more CPU time that slowed nights used, as are the moves of shards |
| The clock starts with the first query | The night's start | Our first try counted 23 s in which no query ran, and gave even machines a pace of 0.50 |
| 16 shards each, by a setting | The designer's choice | It makes shards smaller for small heaps |
| Other queries for the warm-up | The same night twice | The shards would have kept the verdicts of exactly its filters |
| 20 checked answers | 200 | DuckDB took about 10 s for each, on 12 cores |

## What a second holder can gain at these sizes

The design came from a model of passes and their queues on 250 machines of 8 cores, with no network, memory or loss, in which shards move in 22 s. Run again, it gave the same figures.
A copy had 10 or 28 machines with the same work each, a host for each, and always one under 0.58. These are the seconds of three seeds.

| Rule | In flight | 10 machines | 28 | 250 |
|---|--:|--:|--:|--:|
| Shards never move | 560 | 242 to 258 | 247 to 302 | 254 to 345 |
| Shards move by speed, as in `03198fe9` | 560 | 236 to 261 | 248 to 300 | 254 to 334 |
| Two holders; a reduction chooses when it begins | 128 | 157 to 174 | 166 to 198 | 180 to 198 |
| Two holders; it chooses before each pass | 128 | 145 to 148 | 142 to 148 | 149 to 151 |
| All machines at 0.83 | 560 | 140 to 141 | 140 to 141 | 140 to 141 |

By the medians, choosing once gains 1.5 times on 10 machines, 1.4 on 28 and 1.6 on 250. Choosing before each pass gains 1.7, 1.8 and 2.1.
