# A verdict on the other known faults

At `5fadf869` the project's records also showed faults in security, availability and the estimate. [Losses](verdicts-on-known-losses.md) and [wrong answers](verdicts-on-known-wrong-answers.md) have their own pages.
This one leaves out the rows that the [known issues](../../README.md#known-issues) list.

## Fixed

| Name | Record |
|---|---|
| two-losses-exhaust-slack, first-building-lost-thrice | [Our own clients start again](../bugs/two-losses-fail-a-query.md). A stock client still gets the failure |
| lay-out-fails-without-code | [It has its code, and starts again](../bugs/lay-out-fails-without-code.md) |
| namesake-reopens-old-versions | [Fixed](../bugs/namesake-reopens-versions.md) |
| unseen-night-does-not-end | [Fixed](../bugs/layout-drops-the-main-table.md) |

## Limits of the design

| Name | Why it is no bug | Stated in |
|---|---|---|
| not-a-sandbox, open-without-token, weak-internal-keys | Queries run in Spark's JVMs, and HDFS chooses its ciphers | [Security](../../docs/operating/security.md) |
| coordinators-wait-for-ever | Going on without the most advanced disk could lose loads | [The runbook](../../docs/operating/runbook.md) |
| gateway-loss-restarts-all | One gateway is the driver of every query | [Guarantee 5](../../docs/reference/guarantees.md) |
| twelve-hour-waits | An endless query cannot be told from a long one, so it has a timeout | The same, and the settings |
| innocents-are-refused | A crash does not say which query caused it | [Failures](../../docs/reference/failures.md) |
| rows-outside-the-estimate, estimate-only-on-request, rereading-outgrows-estimate | Those rows have figures of their own, and Connect and RDDs have no place for an estimate | Guarantee 4 |

## Open, with no marked test

Nobody has worked on these, for lack of time. Each could probably be forced on one machine, so the known issues cannot list it until it has a test.

| Name | What happens | Stated in |
|---|---|---|
| rows-move-uncounted, rows-move-without-grant | Some rows are counted late or not at all, mostly after a loss | Guarantee 4, in part |
| network-bytes-too-low | `network_bytes` leaves out the driver's commands, so `faults/run ledger` still sends those directly and does not measure the default path | [Reports](../../docs/reference/reports.md) |
| loose-bounds, bound-escapes-row-limit | A bound can say nothing, and then refuses nothing | Guarantee 4, and Security |
| choice-fails-after-loss | A loss can fail a cached DataFrame or a graph function over a `LIMIT` | Guarantee 5 |
| slow-machine-is-waited-for, late-executors-stay-idle | A join waits for a slow executor, and uses none that came after its plan | Guarantee 5, for the first |
| outage-called-damage | With two damaged copies and the sound one away, a block is called damaged or lost | [Its check](warm-up-damage-and-pauses.md) |
| mute-peer-holds-client | A client whose JVM has a `spark.*` property waits without limit for a peer that never speaks | [Its check](a-steady-suite.md) |
| A script that loses its workers | Spark's scripts throw a `NullPointerException` on an error without a condition, so the code is `FAILED` | Here |

## Seen once

The wrong answer of seed 621666 is now a known issue. These have not come again in any record that we have read, and have no known cause: audit-script-found-no-table, grid-sent-twice-its-bytes,
executor-lost-without-fault, trace-ran-out-of-heap, one-mute-machine, slow-recoveries and gateway-vanished. One executor also died unexplained in 28 shaken runs of `bench/test_pace.py`.
