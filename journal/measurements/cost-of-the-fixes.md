# What the fixes cost the nights

At scale 24 the varied night takes about as long as before. **The layered night takes four and a half times as long and nine times the disk, and has much less heap to spare.**

We timed `167f65e`, the last commit before the fixes, and `08a5b9e9` in turn, three times each. There was no time for the third layered night of `08a5b9e9`, so it was not started.
The nights ran cold on the embedded store, with the default heap of 29 GB, on a machine of 32 cores that ran nothing else. Each build loaded the tables once. The seconds are those of the whole command.
The few fixes after `08a5b9e9` have not been timed, and neither has a cluster or a machine of 16 GiB.

```
bench/run answers --workload layered --scale 24 --query-seed 43      # or: --transfers 24e6
./hypercube load ...                                                 # see bench/README.md
./hypercube night target/bench/layered-200-43 --out OUT
bench/run check-night target/bench/layered-200-43 OUT --workload layered --scale 24
```

## The varied night, over 24 million transfers

| | `167f65e` | `08a5b9e9` |
|---|--:|--:|
| Seconds, each run | 31.7, 33.3, 34.7 | 34.1, 35.9, 34.3 |
| CPU seconds | 688, 729, 745 | 734, 793, 758 |
| Rows shuffled, in millions | 51.4 | 51.4 |
| Growth of the disk in use, GiB | 0.3 | 0.3 to 0.5 |
| Largest resident size, GiB | 25.1 | 24.0 |
| First estimate over `shuffled_rows`: median, worst | 1.0, 1.0 | 1.0, 1.33 |

All 200 answers of every run match DuckDB's.

## The layered night, at scale 24

| | `167f65e` | `08a5b9e9` |
|---|--:|--:|
| Seconds, each run | 109, 104, 118 | 498, 482 |
| CPU seconds | 2,716, 2,552, 2,987 | 10,320, 10,446 |
| Half of the results by, seconds | 58, 54, 61 | 92, 90 |
| 95% of them by | 91, 85, 98 | 428, 404 |
| Rows that blocks shuffled, in millions | 103 | 937, 945 |
| Other rows, in millions | 158 to 159 | 903, 888 |
| Growth of the disk in use, GiB | 5.8 | 49, 53 |
| Largest resident size, GiB | 32.6 | 33.1 |
| Full collections that the heap forced | 0 | 6, 10 |
| Most heap in use after one of those, GiB | | 21.3, 23.1 |
| Most heap in use after a mixed collection, GiB | 19.2 | 28.9 |
| First estimate over `shuffled_rows`: median, worst | 1.0, 1.7 | 2.3, 1.4 × 10^11 |

All 200 answers of the five runs match DuckDB's, and no query ran twice. DuckDB took 122 s on another day.

**Both runs completed, but two runs do not show that the night always will.** Its heap still overflows, and a full collection left nearly 80% of it in use, at which one failed allocation
ends the process. [Mending the size of a page](../bugs/pages-take-more-than-counted.md) did not change that at this size. So `heavy-night-fills-embedded-heap` stays open.

**[The first estimate](../decisions/one-ledger.md) is often loose.** The ratios are over the 190 queries that shuffled any row, and none is below 1. For 39 of the 200 the estimate is 10^15, which says nothing.
At `167f65e` the estimate covered only the blocks, and grew as they were planned.

## The layered night at `daedcb00`, earlier

It took 528 and 491 s, in turn with 124, 106 and 96 s of `167f65e`. **A third run ended with exit code 52 after 215 s,** which says that it [ran out of heap](../bugs/heap-with-room-looks-full.md#the-night-is-still-open).
It had published 169 results, and those match.

**A few queries make most of the cost.** The 169 that were done in the third run had moved 176 million rows, which is a tenth of a whole night's. These were the slowest in the first run, where each shared the cores with others:

| Query | Seconds | Million rows shuffled | Million other rows |
|---|--:|--:|--:|
| `analyst-030/1-layered-trace4` | 424 | 15.0 | 23.1 |
| `analyst-016/3-layered-chain3` | 420 | 70.1 | 127.9 |
| `analyst-038/4-layered-trace5` | 401 | 9.6 | 90.3 |
| `analyst-034/4-layered-trace4` | 396 | 34.0 | 7.0 |
| `analyst-006/3-layered-trace3` | 380 | 3.0 | 24.5 |

At `167f65e` the slowest query took 79 to 103 s, and the second of these shuffled 1.8 million rows and 68.5 million others.

## The layered night at scale 6, earlier

The night had 200 queries at scale 6, on the embedded store and 32 cores of a machine that ran nothing else. Each build ran three times, in turn with `167f65e`,
the last commit before the fixes. Every night that ended gave DuckDB's 200 answers, for which DuckDB took 42 s.

```
bench/run night --workload layered --scale 6 --runs 1 --no-pairwise
```

| Build | Seconds | Rows charged, in millions | CPU seconds of the command |
|---|--:|--:|--:|
| `167f65e` | 55, 56 and 58 | 61 | 1,496 |
| `c319347`, with the fixes of wrong answers | No run ended within a limit of 150 s, of which 20 to 30 s went to setting up | 261 | |
| `47db493`, with [the withdrawals](withdrawals.md) too | 164, 169 and 170 | 427 | 3,220 |

So at `47db493` the night took three times as long. The median query ended after 50 s in place of 38, and the 95th percentile after 141 s in place of 53.
The 261 million rows are from one run of `c319347` on 24 shared cores, which took 109 s. The likely cause of that first step is that 18 queries
[make one choice in two places](../bugs/night-subquery-chooses-twice.md). The fixes were not timed one by one.
