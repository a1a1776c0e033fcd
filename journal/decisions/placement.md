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
fetch. The hard part is that Spark may accept any attempt at a partition. Sealing settles that; see `JoinStageScheduler`. `SliceAssigner` chooses the slices.

We considered a task scheduler of our own, through Spark's cluster-manager hook, to refuse offers outright. It would not work on
a stock Spark with one setting. Declining does, and cost us [a livelock](night-sharing.md).

## Sub-grids always, or only after a loss?

The design had two candidates: slices that are always sub-grids, and one multi-threaded cell that is split only after a loss.
Always running sub-grids repeats work, twice the indexing for a triangle and far more for a long ring, in every query that never
loses anything. We took the second, and made it possible by having mappers cut each tile into consecutive finer ones, which moves
no extra row. The owner of a cell reads them as one. Survivors read only theirs.

The first is what a cell does when it is too large for memory, so both are in the code. We did not run a clean race between them
under faults; [the measurements that we have](../../docs/performance.md) are of the second.

## Helping

An idle task may take slices of a cell that is far behind, and pays by fetching it again. Up to 8% of the estimate is spent on
that. At first any cell with over 10 s left counted as urgent and could draw on the whole slack. On 64 one-core VMs, where
*every* cell of a large triangle takes longer than that, it shuffled 1.26 times its estimate with no fault at all. Now a cell is
urgent only if it has twice as long left as any finished cell took, and most of the join is done. The second condition came
after one query still reached 1.22 there, having finished a small cell early; it was [not enough](one-lost-machine.md).

A few cells beyond the number of executors, as after a loss during the map side, would make a second wave of their own. They are
cut up like lost ones, within the same 8%, or after a loss within the slack.

[Simulating placement](../measurements/placement-simulation.md) found the rest.

## Cut up, or fetched whole?

The first race between cutting a lost cell into sub-grids and fetching it whole was on a ten-second query, on eight local machines,
and cutting **lost it**: 11.2 s calm and 10.5 s with a kill, against 7.9 s and 9.3 s.

The race on a long query was run by accident. On 8 one-core VMs a power loss made a 72 s query take 124 s, and the report showed no
cut at all. A cell that works from disk has many pieces, a lot for each would have fetched more than the slack allowed, and the cut
was all or nothing. So one survivor fetched the cell whole, after its own, while six idled. We had believed that this case was
covered, because the local runs were faster with a fault than without; they had timed the calm run first, and cold.

Since `732162e`, neighbouring pieces stay together in as many lots as can be afforded, at most two for each survivor.

| A lost cell is | Power loss early, halfway | Freeze early, halfway | Shuffled / estimate |
|---|--:|--:|--:|
| Fetched whole | 123.7 s, 127.7 s | 95.0 s, 102.2 s | 1.12 to 1.14 |
| Cut into 14 lots | 105.4 s, 86.1 s | 97.1 s, 77.6 s | 1.38 to 1.40 |

Calm runs took 60 to 79 s beside the first line, and 73 to 94 s beside the second, as the VMs drifted. The second line's early faults
struck a cluster that had just been restarted. Cutting wins on a long query, and pays in rows; [later runs](../../docs/performance.md).

Those cells needed their finer tiles anyway. A cell that fits in memory has them only for a loss, and there they may cost time:
at 24 million transfers the same query took 17.1 s with them and 14.2 s without (`WORTH_SHARING_AFTER_LOSS_ROWS` out of reach). That
is one run each, the second on warmer JVMs, but it points the same way as the first race. The threshold is probably too low.
