# What the fixes cost the layered night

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

So the night takes three times as long. The median query ends after 50 s in place of 38, and the 95th percentile after 141 s in place of 53.
The 261 million rows are from one run of `c319347` on 24 shared cores, which took 109 s. The likely cause of that first step is that 18 queries
[make one choice in two places](bug-night-subquery-chooses-twice.md). The fixes were not timed one by one, and the varied night was not timed here.

The fixes after `47db493` have not been timed. Those most likely to cost time are the counts for [the first estimate](one-ledger.md) and the [checks of scratch files](bug-damaged-scratch-files.md).
