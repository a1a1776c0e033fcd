# What four withdrawals cost the night

Four optimisations of the reduced path had several bugs each, and were deleted: [stages](../bugs/stage-ignores-its-readers-filter.md),
[the second run after a false error](../bugs/rerun-outgrows-estimate.md), [the single task's hash join](../bugs/night-hash-join-out-of-memory.md), and
[joins in place over survivors](../bugs/staying-input-moves.md). They were measured together, and not one by one.

Each night had 100 queries, on the embedded store, with four cores of a busy machine and a heap of 8 GB. There was one run of each, and all answers matched DuckDB's.

```
bench/run night --workload layered --scale 1 --query-seed 43 --queries 100 --runs 1 --no-pairwise
bench/run night --transfers 2e6 --queries 100 --runs 1 --no-pairwise
```

| | Layered, before | After | Varied, before | After |
|---|--:|--:|--:|--:|
| Queries that are reduced | 88 | 85 | 99 | 99 |
| Queries with a single cell | 82 | 77 | 99 | 99 |
| Queries that might have run again | 38 | 0 | 0 | 0 |
| Queries that lay out computed rows | 8 | 1 | 0 | 0 |
| Survivors, in millions | 4.3 | 6.9 | 0.23 | 0.23 |
| Rows that blocks shuffled, in millions | 5.0 | 9.9 | 2.2 | 2.2 |
| Other rows, in millions | 16.4 | 18.5 | 0 | 0 |
| Seconds | 112 | 117 | 37 | 40 |
| CPU seconds of the whole command, with the load | 433 | 479 | 150 | not taken |

No scan of the layered night says that a group needs all its rows, so the test for errors holds none of its queries back. The night also completes with a heap of 2 GB, in 182 s.
Larger scales were not run again. At scale 24, [stages had saved](../decisions/computed-tables.md) two thirds of the CPU time of the queries that compare an aggregate.

We first left every block whose largest input stays unreduced. A lookup of rates under a window then kept a whole ring from being thinned: 82 queries were reduced, and the night
moved 37.8 million rows instead of 28.4. So such a block is still opened under another join.
