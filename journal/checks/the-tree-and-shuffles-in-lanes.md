# The tree, shuffles in lanes and probes, under faults

[The tree of commands](../decisions/wide-jobs.md), [shuffles in lanes](../decisions/shuffles-in-lanes.md) and [probes on clusters](../decisions/probes-on-clusters.md) were written side by side. This is their first check together.

## The nights

Four machines of the fault harness, each with two cores and 1 GB, `directPeers=1` and `magnify=6000`, over a million rows. The computer had a load of 100 to 200, so times say nothing.
A fault was aimed at a running lane on its victim, or at the moment when a shuffle's file appeared there, or just after. Each had the harness's evidence, and struck while its night ran. DuckDB checked every published result.
*Shuffles* are 9 to 18 queries written for this over the securities tables: groupings of groupings, windows, tops, lookups and a ring over a computed hop. Each line is one run.

| Night | Fault | Right answers | Runs that failed | Most rows moved, of the estimate |
|---|---|--:|--:|--:|
| Shuffles | None | 18 | 0 | 0.45 |
| Shuffles | An executor killed after a shuffle was written | 18 | 0 | 0.65 |
| Shuffles | One killed as it wrote | 18 | 0 | 0.61 |
| Securities | One killed | 24 | 0 | 0.75 |
| Shuffles | A machine frozen for 25 s | 15 | 0 | 0.14 |
| Shuffles | A peer port closed for 40 s | 15 | 0 | 0.14 |
| Securities, with probes from here on | Two killed, 11 s apart | 24 | 1 | 0.75 |
| Shuffles | Two killed at once | 9 | 2 | 0.73 |
| Shuffles | The client stopped | 1 of 1 published | | 0.34 |
| Shuffles | A machine cut off for 25 s | 9 | 0 | 0.70 |
| Layered, stopped early for lack of time | One killed, and then one frozen for 20 s | 6 of 6 published | 0 | 0.85 |

The last column is of complete runs with a join, and has the other rows and the rows after joins. The three runs that failed were under way during both losses, and ended with `SLACK_EXHAUSTED` at 1.0 to 1.31 times their estimates.
The night ran them again. Nothing hung. Before the layered night, no executor's heap held a lane's task or a cached split, and each kept one call.

No scratch file was left, except for 29 on one executor after the layered night. The one that was looked at was mapped into memory, as a layout's files are, which outlive their night. That was not followed up.

## What broke

- **Spills of lanes** were [deleted by other tasks' failures, and left behind by their own](../bugs/abandoned-spills.md). Reading found it, and no night showed it.
- **`faults/run ledger` failed** for a few survivors, with 66,958 bytes on the peer port for 47,658 reported. The tree's commands now cross that port, and `network_bytes` leaves commands out.
  An allowance for them would have been as large as the envelopes that this line checks. So that run has its commands sent directly, by `spark.hypercube.directCommands`, and keeps its limits. It then saw 51,872 for 48,912.

## Tests

Chance seldom finds two moments, so `ShufflesInLanesTest` now holds them: a writer that is lost between its answer and the registering of the outputs, and readers that are refused a second fetch.

Both replaced tests of `WideJobsTest` are stricter than before. One now asks that lanes finish every partition after a loss, and the other that the mistaken query took a wide job.
The second still does not check that a lane has reached its gate.

## Not checked

More than four executors, so no tree had a second level of relays. Time-outs. A loss aimed between a broadcast and its readers. Evicting a computed input from `SplitCache` was only read. Few queries ran as probes: 4 of the 24 securities.
