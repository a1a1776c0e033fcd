# Chance failures

About every second run of the whole suite failed one test, and a different one each time. Running a failed test again seldom showed anything: one passed 71 times in a row.

## What makes a rare order common

`testing/run --shake` combines the first three of these.

| Means | What it found |
|---|---|
| Delaying random stages by up to 400 ms | Two cases of `ExcludedRowsTest`. Adaptive execution broadcasts the side of a join that is ready first, and Spark's own plan then raised an error |
| Stopping random threads with `ptrace`, until the job has nothing else to do | [`GatewaysTest`](../bugs/leading-master-without-supervisor.md), where it changed which daemons won their elections. It costs about 6% of a core for each job |
| Random identity hash codes, and a collection every 7 s | Nothing |
| Too few cores | `MendedLayoutTest` |
| Printing every query's figures in two runs, and comparing them | No failure. In the classes compared, only the rows of partial aggregates, of arbitrary choices and after a loss varied. `SkewTest` is at 1.24 of its limit of 1.25, but alike in each run |

We chose `ptrace` over low priorities without measuring those. An idle core runs a thread of any priority at once.

**Stopping threads gained less than we expected.** With [the closed endpoint's fix](../bugs/closed-peer-still-answers.md) taken out, the old test failed in 3 of 20 shaken runs, and in 4 of 20 plain ones.
The load was about 170 on 32 cores, which shakes a job too. We did not compare them on a quiet computer.

## The core and Spark

We ran 336 jobs shaken, of which 8 failed: 6 by chance, as below, and 2 by a regression that failed every time. None of 243 plain runs failed, nearly all of them the core's short classes.
Tests whose queries can raise errors on dropped rows ran 6 to 20 more times each with delayed stages. Most other classes were shaken only one to four times, so a rate of a few percent can remain.
One more shaken run, of `SparkSqlFilesTest` on three shared cores, passed 153 tests and failed `cte-recursion.sql` at the limit of 15 minutes. That file takes 324 s in an ordinary run on six cores.
So we take it for slowness, but did not rule out a hang. The limit is unchanged.
`TpcQueriesTest`, `GuessedSizesTest`, `KernelFuzzTest` and the core's longest classes were not shaken.

| Test | Seen | Cause | Change |
|---|---|---|---|
| `ExcludedRowsTest`, a stored column that divides by zero | 3 of 16 runs with delayed stages | Spark, which gave the expected rows, broadcast the groups if they were ready first, and so computed the column for all of them. The engine passed 42 of 42 such runs | Spark is asked without ANSI's errors. The engine still runs with them |
| `MendedLayoutTest` | 5 of 5 shaken runs on half a core or less | A new executor's first passes were taken for its speed, 0.01 to 0.03 of the fastest's, so four more shards moved | The test sets `spark.hypercube.speedWindow` to an hour |
| `SmallExecutorsTest` | Never | It compared lists of executors while an earlier test's replacement could still arrive | It waits for both executors |
| `MendedLayoutTest`, `RelayingExecutorsTest` | Never | A query waits 5 s for a new executor's first task, and then plans without it | They wait until every executor has run one |
| The launcher's build | 580 s under load | It was taken to hang after 796 s, downloads included | It gets an hour |

The engine still takes a new executor's cold passes for its speed. We have not measured what that costs a real night.

## The store, the gateway, the cluster and the command line

We read these tests and the code under them, and then ran 80 jobs shaken and 25 plainly. One failed: [`GatewaysTest`](../bugs/leading-master-without-supervisor.md), by a bug in the product.
Most jobs ran only once or twice, which cannot show a rate of a few percent. The other causes below were found by reading, and none was seen to fail.

| Test | Cause | Change |
|---|---|---|
| `ConfirmingNameNodeTest` | It freed four ports, and then started three journals on any six ports before it used them. We compute a collision in up to 2% of runs | `ReservedPorts`, also in `GatewayFinderTest` and `HdfsConnectionMonitorTest` |
| Any that counts a cluster's processes | A command that a daemon runs, such as `chmod`, was listed as a second daemon | `cluster status` leaves it out |
| `test_analyst.py` | A plain query's end is logged just after its client can see it | It waits for the line. No test reads half a line of the audit log any more |
| `GatewayCrashTest` | The agent had to attach within a query's sleep of 4 s | The query waits at a named pipe |
| `StoppedClientTest` | Two cases ran at once on one cluster, so one could use up the other's minute | They run in turn |
| `test_crowd.py` | Its slowest query took 208 s on two cores, and one that waits for 300 s is refused | Four cores, on which it took 64 s. So has `NightExplainTest`, which has a limit of 20 s |
| Fault runs in a new checkout | Two that started together installed into one Python environment | A lock |

A supervisor's listing of its processes also fell from about 60 ms of processor time to about 20, among 720 processes. Every `cluster status` asks each supervisor for one.

Jazzer's inputs differ from run to run in spite of the seed, since it learns strings such as the names of temporary folders. Longer campaigns found no crash:
450,000 statements (a run tries 5,000), 150,000 manifests (10,000) and 150,000 cluster files (30,000).

These margins were measured on a busy computer, and left alone:

| Check | Seen | Limit |
|---|---|---|
| `faults/ledger`, the wire over the ledger without a fault | 0.79 to 0.82 | 0.73 to 0.88 |
| `faults/ledger`, a few survivors | 1.04 to 1.05 | 1.2 |
| `faults/cancellation`, busy cores | 0.06 at most | 0.25 |
| A new master hears from every gateway and worker | 0.2 s; under `--shake` one worker was too late | 2 s |
| `OldDisksAndSilence` starts the last coordinator | 5.4 s | 20 s |
| A Python test of the gateway under the usual time limit, with the gateway's start | 20 s at most | 60 s |

## A second reading of the replaced tests

| Test | Seen | Cause | Change |
|---|---|---|---|
| Both conformance jobs | By reading | They run pip themselves, and had been given a network with only a loopback | They keep the machine's network |
| `test_nights_by_sql.py` | 4 of 5 runs on half a core | The 60 s of a file's first test included the gateway's start and first load. Those took up to 56 s, and the test itself up to 19 s | The limit of each of the gateway's Python tests leaves out its fixtures |
| The same, an analyst's limit | By reading | It read the gauges once, when the night might not have handed in its second query | It waits until a query is waiting |
| `KilledLoadsTest` | By reading | A racer could be killed before it had acknowledged any load | It counts calls from the first acknowledgement |
| The same, on HDFS | By reading | With its long leases, no test of the store renewed one on HDFS | `HdfsDiskTest` touches a file again |

## A failure whose cause is not known

In 1 of 28 shaken runs of `test_pace.py`, one of four executors died during the timed night. Its logs were deleted with the job's folder, and the 25 runs that would have kept them all passed.
We suppose that it was given up for its silence, since the shaker holds threads for two seconds and the benchmark also pauses the process. A crash is not ruled out. The test now prints the ends of the logs when it fails.
