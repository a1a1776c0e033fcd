# Placement that is ours

## The problem

The prototypes showed that Spark's defaults break a promise either way (8 executors, one killed at about 75%):

| Arrangement | Time | Cell fetches |
|---|--:|--:|
| One task for each worker | 2.0x | 1.1 |
| 32 slices for each cell, as tasks | 1.2x | 2.0: each survivor fetched the whole cell |
| The same, with a 60 s locality wait | 3.8x | 2.0 |
| No fault, 4 queries at once | 1.0x | 2.2: slices drifted |

All four have one cause. A task's work is fixed before Spark decides where it runs.

## Binding late

So a task is only a seat, and asks for work once it is running. Drift cannot happen, since it is given the slices whose tiles are
where it landed; orphans do not wait, since whoever asks next gets them; and the ledger is charged in the same step, before the
fetch. The hard part is that Spark may accept any attempt at a partition. Sealing settles that; see `Placement`.

We considered a task scheduler of our own, through Spark's cluster-manager hook, to refuse offers outright. It would not work on
a stock Spark with one setting. Declining does, and cost us [a livelock](night-sharing.md).

## Sub-grids always, or only after a loss?

The design had two candidates: slices that are always sub-grids, and one multi-threaded cell that is split only after a loss.
Always running sub-grids repeats work, twice the indexing for a triangle and far more for a long ring, in every query that never
loses anything. We took the second, and made it possible by having mappers cut each tile into consecutive finer ones, which moves
no extra row. The owner of a cell reads them as one. Survivors read only theirs.

The first is what a cell does when it is too large for memory, so both are in the code. We did not run a clean race between them
under faults; [the measurements that we have](../docs/performance.md) are of the second.

## Helping

An idle task may take slices of a cell that is far behind, and pays by fetching it again. Up to 8% of the estimate is spent on
that. At first any cell with over 10 s left counted as urgent and could draw on the whole slack. On 64 one-core VMs, where
*every* cell of a large triangle takes longer than that, it shuffled 1.26 times its estimate with no fault at all. Now a cell is
urgent only if it has twice as long left as any finished cell took, and most of the join is done. The second condition came
after one query still reached 1.22 there, having finished a small cell early; it has been simulated and not yet run on VMs.

A few cells beyond the number of executors, as after a loss during the map side, would make a second wave of their own. They are
cut up like lost ones, within the same 8%.

[Simulating placement](placement-simulation.md) found the rest.

Cutting a lost cell into sub-grids has had one race against fetching it whole, on a ten-second query, and **lost it**: 11.2 s calm and
10.5 s with a kill, against 7.9 s and 9.3 s. It stays because it hid the loss, which is what a long query needs. That is a
judgement, and the race on a long query is still to be run.
