# The check of the second fixes after the audit

A second reader, who wrote none of the fixes, held the clients' records against [the list of promises](../../faults/PROMISES.md). In 82 faults and 5,140 results,
no load was lost, and no result was wrong or partial. One request hung. The fixes arrived while the check ran, so each run has only those up to its commit.
`c319347` has none of them, and no run has those that came after `6ddb2c5`.

Each run had four local machines, or five where it says so, on a computer with about four times as much work as cores. Most were cut short with `--faults` or `--seconds`.

| Commit | Run | Seed | Transfers | Faults | Loads acknowledged | Results compared | Violations |
|---|---|--:|--:|--:|--:|--:|---|
| `c319347` | `layered`, five machines | 52001 | 200,000 | 18 | 16 | 688 | None |
| `c319347` | `layouts`, five machines | 52004 | 200,000 | 6 | 7 | 788 | None |
| `c319347` | `awkward` | 52008 | 100,000 | 5 | 33 | 239 | No. 4 below |
| `c319347` | `expiring`, with `two_disks_in_turn` | 52009 | 100,000 | 5 | 65 | 174 | None |
| `c319347` | `sessions` | 52010 | 100,000 | 6 | 27 | 117 | None |
| `c319347` | `lasting`, 150 s | 52005 | 100,000 | 2 | 19 | 210 | No answer while a gateway was cut off, which is [now mended](../bugs/cut-off-gateway.md) |
| `4070f45` | `strike` | 52013 | 200,000 | 15 | 49 | 397 | None |
| `4070f45` | `layered`, as in CI | 1 | 100,000 | 2 | 5 | 106 | None |
| `4070f45` | `layouts`, as in CI | 1 | 100,000 | 3 | 3 | 259 | None |
| `4070f45` | `lasting`, 150 s | 52015 | 100,000 | 1 | 26 | 308 | None, but see no. 1 |
| `8efbe74` | `layered` | 52018 | 100,000 | 10 | 17 | 796 | None |
| `8efbe74` | `unruly` | 52019 | 100,000 | 3 | 39 | 155 | No. 3 |
| `8efbe74` | `lasting`, 270 s | 52022 | 100,000 | 1 | 35 | 485 | No. 1, and see no. 2 |
| `6ddb2c5` | `awkward --secure` | 52021 | 100,000 | 5 | 65 | 418 | No. 4 |

At `6ddb2c5`, `cancellation --short`, `cancellation --reduced` and `ledger` passed all of their 4, 4 and 11 cases, and the `layered` run of CI passed again.

## What was found

The table leaves out the three checks of promise 4 as it is worded. Every run broke that of the first estimate. Most broke the new one of the rows that Spark moves, also in
queries without an outer join, whose inputs have a window or a `GROUP BY`. A few results had moved a layout's rows and had been told of none.

1. **A hang (P35), new.** A gateway that is cut off from the cluster stops its running jobs after 36 s, and `./hypercube` moves on. But a stock client's request can wait there
   until the cut heals, even if it is sent minutes into the cut. A load had no reply for 240 s. The likely cause is that its thread is blocked in the store's client.
2. **A healthy gateway was killed 69 s after a long cut had healed, new.** Two connections from that machine failed late, and the master then removed the machine's new worker and gateway.
   They were probably those of the old processes, which had the same addresses. The checker excused this, since the cluster was not yet whole.
3. **A group that fills the heap fails the queries beside it (P64).** This is the known issue `filled-heap-costs-executors`. The other eight unruly queries failed alone.
4. **`explain` and `query` disagreed for 12 queries of 42 (P31).** Eleven had an input that is computed first, which is known. The other is new: a plain join's reserve depends on how many
   executors there are at the moment, so its estimate was 73,334 and then 55,000, for the same version and `--workers`.
5. **`network_bytes` is loose in two places, new.** A join in place reports four times the bytes that the kernel counted, and a grid's key filters are left out.

Every failure that the checker excused was read, with `faults/run failures`. Each request had lost its gateway or met no. 1 or no. 3, but for one that got `SLACK_EXHAUSTED` when three workers of four went at once.

Three runs were not finished, and are not counted. A `strike` (52002) and an `unruly` (52006) were stopped because they took too much memory; the second had by then shown
a greedy query killing every executor, at `c319347`. The first `awkward` (52003) ended at a mistake in the harness's backup.

Three findings were the harness's own mistakes. DuckDB's `concat` takes NULL for an empty string, so `widened.sql` now uses `||`. `explain --json` has no `status`. And since
`a8a77ea` a block ends at a key that reads two tables, so `either.sql` is now expected to take two rounds and not one.

The check had no cold start, no damaged layout, no failover in a large file, no aimed loss of two executors, and no test of an analyst's rights under faults.

## Changes to tests

| Change | Verdict |
|---|---|
| A fault of `layered`, `stored` and `damaged` again waits 60 s for its phase, and for a night's first result. Only the audit's loads must change the transfers | **Restored.** 11 results lost their layout in the round in 10 faults, against 4 in 18 before |
| No second run is set aside, and no estimate that has every block may promise more | **Restored** |
| A stock client's failed query is held to 1.5 too. New checks hold `other_rows` and a layout's rows | **Stricter.** CI does not count the two new checks while known issues break them |
| `ledger` also counts a layout, a single cell, a reduced grid, a join in place and a join of Spark's, on all the executors' ports. `.ci/run` fails where it cannot count | **Stricter.** The new cases allow 3 MB for the driver's traffic, of which 1.6 MB was seen. A join in place has only an upper limit |
| CI has short runs of `layouts`, `layered` and `cancellation`, and takes two runs at a time on a large computer | **Stricter.** The old runs keep their options and seeds |
| `topmost.sql` is among the layered queries | It only adds. With stages withdrawn, no other query had a temporary table |
| The tests of a real cluster turn `SparkSession.__del__` off, as the harness and the gateway's tests did | A collection inside the client's thread pool was forced, and deadlocked the stock session |
