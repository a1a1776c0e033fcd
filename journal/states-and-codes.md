# Explicit states, metrics and error codes

## States

A join's phase was a string that five classes set, and a reduction's was another. Nothing said which could follow which. Both are now an `ExecutionState`, and
an `ExecutionTimeline` refuses any other order. The rule that matters is that `JOINING` follows only `ESTIMATED`, which is half of the fourth promise.

A query has no state of its own, since it may have several joins and reductions in different states at once. Its status shows the latest. A query is still found
through a local property of Spark's, which is the only thing that Spark hands on to the threads that run its stages.

## Metrics

The rows shuffled are counted by the driver as it grants them, also for attempts that fail. Spark's status store adds up whatever a driver posts, and closes the sum when the
execution ends. These ways to get the figure there were reasoned about, and only the last was built.

| Option | |
|---|---|
| Let the tasks count what they fetch | Spark drops the accumulators of failed attempts, so the tab would disagree with the report just when it matters |
| Post the total when the query ends | No hook runs between the last task and the event that ends the execution |
| **Post each increase as the ledger grants it** | A grid posts once a second at most, and when it is done. The tab is live, and equals the report |

A grid that Spark stops early, as under a `LIMIT`, may lack its last second of rows in the tab.

A reduced query is a leaf with a plan inside, and Spark draws only children. Showing that plan would need a new description of the whole query after each adaptive stage, so the leaf shows the sums instead.

## Codes

Errors were classified by five regular expressions and some `contains` over their text. That tied us to the wording of gRPC, Hadoop and Spark. It also let the data decide:
`CAST('No space left on device' AS INT)` was a full disk, on which an executor asks to leave.

| Failure | Is now known by |
|---|---|
| Ours, and a bad setting | Its `CodedException`, thrown where it arises |
| A lost gateway, an untrusted certificate | The gRPC status and Spark's `ErrorInfo`, in an interceptor on the client's channel. Spark's client turns the status into text, but keeps its cause |
| A stopping Spark | Asking that Spark, on the gateway |
| Bad SQL, bad data, a cancellation | Spark's type, error condition or SQLSTATE |
| Storage that does not answer | The class of the NameNode's refusal, or an `IOException` from Hadoop's RPC client or write pipeline |
| Workers that keep failing | A job that Spark has aborted without any task's error |
| A full disk | The system's words, learnt by writing to `/dev/full`, and never in an error that may quote data |

A plain query's error reaches the audit log only as a gRPC status. That keeps its condition but not its causes, so lost workers and storage are logged there as `FAILED`.

Three things are still text or close to it. A code crosses Spark Connect as `[CODE]` in the message, since that is all that a stock client shows; a query can therefore mislabel its own failure. Hadoop's connections and Spark's aborted
jobs have no type, so they are known by a frame of their stack. And the gateway finds the thread of another Connect execution by its name, in order to wait for it.
