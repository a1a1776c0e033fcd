# What the fixes cost the nights

At scale 24 the varied night takes as long as before. **The layered night takes nearly five times as long and nine times the disk, and one run of three died.**

We timed `167f65e`, the last commit before the fixes, and `daedcb00` in turn, three times each. The nights ran cold on the embedded store, with the default heap of 29 GB, on a machine of 32 cores
that ran nothing else. Each build loaded the tables once. The fixes after `daedcb00` have not been timed, and neither has a cluster or a machine of 16 GiB.

```
bench/run answers --workload layered --scale 24 --query-seed 43      # or: --transfers 24e6
./hypercube load ...                                                 # see bench/README.md
./hypercube night target/bench/layered-200-43 --out OUT
bench/run check-night target/bench/layered-200-43 OUT --workload layered --scale 24
```

## The varied night, over 24 million transfers

| | `167f65e` | `daedcb00` |
|---|--:|--:|
| Seconds, each run | 35.3, 31.5, 34.9 | 35.1, 34.1, 35.1 |
| CPU seconds | 751, 675, 770 | 766, 744, 779 |
| Rows shuffled, in millions | 51.4 | 51.4 |
| Largest resident size, GiB | 22.7 | 22.1 |

All 200 answers of every run match DuckDB's.

## The layered night, at scale 24

| | `167f65e` | `daedcb00` |
|---|--:|--:|
| Seconds, each run | 124, 106, 96 | 528, 491, and one that died after 215 |
| CPU seconds | 3,090, 2,611, 2,370 | 10,854, 10,589 |
| Half of the results by, seconds | 64, 58, 48 | 97, 82 |
| 95% of them by | 101, 89, 78 | 458, 420 |
| Rows that blocks shuffled, in millions | 103 to 106 | 944 |
| Other rows, in millions | 158 | 888 |
| Growth of the disk in use, GiB | 5.8 | 50, 51 |
| Largest resident size, GiB | 32.5 | 33.2 |

All 200 answers of the five complete runs match DuckDB's, for which DuckDB took 122 s.

**The third run of `daedcb00` ended with exit code 52,** which says that it [ran out of heap](bug-heap-with-room-looks-full.md#the-night-is-still-open). It had published 169 results, and those match.
So the night does not reliably complete in the memory that sufficed before. Two more runs, which were to catch a stack trace, logged no such error before we stopped them: one after 330 s, and one with a heap of 18 GB after 428 s.

**A few queries make most of the cost.** The 169 that were done in the third run had moved 176 million rows, which is a tenth of a whole night's. These were the slowest in the first run, where each shared the cores with others:

| Query | Seconds | Million rows shuffled | Million other rows |
|---|--:|--:|--:|
| `analyst-030/1-layered-trace4` | 424 | 15.0 | 23.1 |
| `analyst-016/3-layered-chain3` | 420 | 70.1 | 127.9 |
| `analyst-038/4-layered-trace5` | 401 | 9.6 | 90.3 |
| `analyst-034/4-layered-trace4` | 396 | 34.0 | 7.0 |
| `analyst-006/3-layered-trace3` | 380 | 3.0 | 24.5 |

At `167f65e` the slowest query took 79 to 103 s, and the second of these shuffled 1.8 million rows and 68.5 million others.

**[The first estimate](one-ledger.md) is often loose.** For the 190 queries that shuffled any row, it is 2.3 times `shuffled_rows` in the median. For 39 of the 200 it is 10^15, which says nothing.
The worst ratio is 1.4 × 10^11, for `analyst-019/0-base-ring3`, which shuffled 7,290 rows. At `167f65e`, whose estimate covered only the blocks and grew as they were planned, the median was 1.0 and the worst 1.7.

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
[make one choice in two places](bug-night-subquery-chooses-twice.md). The fixes were not timed one by one.
