# The check of the ledger measured while an executor was joining

**How it showed.** `faults/run ledger` failed in one of three runs of the suite. One query reported 7.3 MB, and the kernel had counted 1.6 MB during it.

**Cause.** After its last kill, the check waited for an executor's process, and not for its registration. The layout was built on four executors. The fifth was then sent three shards in the
background, between two measured queries, and the second query was charged for them. Both passing runs had built the layout on five.

| Option | Verdict |
|---|---|
| Charge a background move to no query | The night's total would then miss it |
| Move shards only under heavy use | Not tried. A machine that joins would stay idle in light nights |
| The check waits until the gateway has every executor | Chosen. Its limits, queries and seed are unchanged. Someone who had not written the change read the logs, and judged the test wrong and its replacement as strict |

**What is left.** No test holds a move's bytes against the wire; that needs one window over the joining, the move and the next query. A generation that is replaced before any query has used it
is never reported, and should pass its cost on to its heir. A registered executor that answers its greeting late, or a move for speed, could still disturb the check.
