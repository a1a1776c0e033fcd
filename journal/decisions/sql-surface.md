# Everything through CALL

## The problem

A Spark Connect client has no way into the gateway's JVM, so loads, estimates, reports and cancelling must all be SQL. The embedded
mode should behave the same, and the night is thousands of queries of under a second, so each must be cheap.

## Options

1. **A parser of our own**, for `LOAD` and its kin. Not built: a second grammar, with its own quoting and parameters.
2. **Spark's `CALL`.** Chosen. Names, defaults, types and parameters come with it. The one addition to the grammar is the prefix
   `EXPLAIN ANALYZE`, which becomes a call.

For results, Spark's file writer makes a job with a committer and several files for every query, and Connect's streaming holds a
whole result in the gateway's memory. We did not time either, and wrote `ParquetResult`: a task with few rows returns them in its reply,
and one with many writes a file of its own attempt. A small result then costs the cluster no file, and a late attempt cannot add to
a published one.

## What it costs

2,000 two-table joins over 10,000 accounts, 16 at once, on a local cluster of four one-core machines:
`./hypercube night DIR --out OUT --parallel 16`. The machine was shared, at a load of four to five times its cores,
so the times say little.

| Queries so far | The night | The gateway's CPU for each query | Its live heap straight afterwards |
|---|--:|--:|--:|
| 2,000, from a cold start | 146 s | 135 ms | 161 MB |
| 4,000 | 112 s | 79 ms | 149 MB |

So memory is flat, and a gateway's core serves about 13 such queries a second.

A profile of the gateway put 13% of its samples in Spark's closure cleaner, which reads the bytecode around every lambda that it is
given; two thirds of that came from our one `collect`. `CollectJob` now hands Spark a class instead; the table is from after that. The rest is spread over Spark's own
analysis, planning and scheduling.

## What failed, and wrong guesses

- Spark 4.1 binds parameters by printing them into the statement and parsing it again, which for `upload` is 16 MB of hexadecimal.
  For `CALL` we bind them in the plan.
- Connect runs a job even to return a call's one row, so `status` would have waited for an executor. `LocalProcedureResultRule` makes
  it local.
- Closing a Connect session needs one class of MLlib. With MLlib but not all that it depends on, a query in the test of 400 clients
  failed with `NoClassDefFoundError: breeze/linalg/Matrix`. A stand-in for that one class replaced it.
- We ended a dead client's query in gRPC's `onCancel`, and believed it until a test killed a client. That callback waits behind the
  handler, which for our client lasts as long as the query. The call's context hears at once.
- Fuzzing found two crashes, both file names that no disk takes: one with NUL bytes, one too long. After those were mended, a
  million inputs (four seeds of 250,000) found none. The fuzzer admits no query, so it covers everything before Spark's jobs.
