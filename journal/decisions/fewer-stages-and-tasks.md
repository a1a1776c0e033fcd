# Fewer stages and tasks

Every task passes through one thread of the gateway, which offers its slot to every stage in flight. On 250 executors that thread is the limit, and a night's
window grew against it, since the cores looked idle. Three changes answer that. **Only the first has a measured gain, and only against fake executors.**

| Change | Commit | Gain by itself |
|---|---|---|
| 32 wide stages start tasks at a time (`WideStageQueue`) | `179328b5` | With 320 stages in flight, 0.12 to 0.15 ms of the thread for each task, from 0.71 to 0.90 |
| The window sees that thread (`SchedulerThreadLoad`) | `b58f8fb9` | Not measured on a night |
| A busy night's grid task gets about 3 s (`GridTaskCount`) | `a7ec3e8e` | None showed: 183 tasks for each query, against 186 |

On a quiet machine they made neither a gain nor a loss. `1fc653a7` and `a7ec3e8e` ran 150 securities queries at scale 12 on four local machines, in turn, and all answers were right.
Before, the night took 67.0, 49.4 and 51.0 s, and 1,380, 1,130 and 1,073 CPU seconds. After, it took 57.1, 48.1 and 49.7 s, and 1,221, 1,182 and 1,140.

## Wide stages

A throwaway program ran Spark's real driver and our `QueryPool` against 250 fake executors of 8 cores, which answer after a delay. Each stage had 250 tasks, one for each executor.
It had no shuffles, broadcasts or SQL metrics. Its four cores were shared with other work, at a load of 30 to 100 on 32 cores, so **trust the CPU time, and not the rates.**

| 320 stages in flight, 50 ms a task. Three runs each, in turn | Thread's CPU, ms a task | Tasks a second |
|---|--:|--:|
| Before | 0.74, 0.90, 0.71 | 1,257, 835, 1,097 |
| The new pool without its cap | 0.50, 0.42, 0.64 | 1,686, 1,773, 626 |
| The new pool | 0.12, 0.15, 0.12 | 6,687, 3,582, 3,133 |

| One run each | Before | After |
|---|--:|--:|
| 32 in flight: ms a task | 0.13 | 0.10 |
| 64 in flight, 3 s a task: slots busy | 89% | 99% |
| 4 x 8 cores, 64 stages of 64 tasks: ms a task | 0.58 | 0.45 |

The design had 5,000 tasks a second with 32 stages, and under 620 with 320. The collapse is real, but was milder here: a first pair of runs gave 4,084 and 1,172.
Without the cap hardly any stage ended within a run's 45 s, since the fair order feeds them all alike. Those rows may thus overstate the steady cost.

What failed, in single runs at a load of up to 250:

| Attempt | ms a task | Why |
|---|--:|---|
| Only sort keys computed once, and started stages dropped | 0.83 | Each offer still read every stage's properties |
| A cap that filters Spark's list at each offer, with turns of 1 s | 2.01, and 0.67 with the row above | I had guessed that Spark's offers were the cost. In a profile of the cap alone, 222 of 377 samples were in making the list |
| A line that offers do not touch, and a turn ends after 1 s without a start | 0.28 | No stage ended. Probably an outranked stage looked stuck, so all took turns. Now all 32 must be stuck |

The cap counts stages with over 32 tasks *waiting*, and not running stages. Otherwise 32 stragglers would idle the cluster, and stages that wait for one another could deadlock.
A stage that leaves the line has its wait for local slots restarted, or it would at once run its tasks away from their data. No test covers that restart.
The price is fairness within nights: the line is first come, first served, and a turn may last 10 s.

## The window

CPU time was the wrong measure: a saturated thread showed 22 to 94% of a core in the runs above. The time in which it does not wait for work read 100% in all of those at 250 x 8 with 50 ms tasks,
41% with 3 s tasks, and 12% with one stage in flight. The state machine's test shows that the window then stays at 157 places and does not grow to 564.
A thread that lacks a core also counts as busy: it read 70 and 92% at 4 x 8 on the crowded machine. So a local cluster on busy cores may keep a smaller window than before.

## A grid's tasks

A flat 3 s would leave a night's last grid of 6 s on 3 of 32 cores. So a grid may also take twice its query's share of the slots, and never gets more tasks than before.
By arithmetic, a grid of 300 s beside 156 other queries on 2,000 cores has 100 tasks, where it had 2,000.

| `bench/run gateway --machines 4 --queries 12 --warm-up 1`, once each, for each query | Tasks | Gateway's CPU, s | Messages | The night, s |
|---|--:|--:|--:|--:|
| `c95f4a49` | 186 | 3.07 | 4,344 | 54 |
| With all three changes | 183 | 3.09 | 4,340 | 64 |

All answers matched DuckDB's. The seconds are of a crowded machine, and the second is the worse. Eight slots leave little to save, since a grid had 8 tasks at most and keeps 3.
The change stays for the arithmetic, and needs a run on many more slots. Where the planner underrates a grid's work, its tasks are longer in proportion, which could lengthen a night's end.
