# One queue for all tests

The suite took 40 to 52 minutes. Maven ran the modules one after another, and kept 32 cores under 40% busy. The aim is 15 minutes.

`testing/run` builds once, and runs every class, Python file and fault run as a job with its own JVM and cores. A JUnit class starts from
JUnit's console launcher, since a Maven for each of 200 classes would pay for its start each time.

All figures here are single runs on a machine that others were loading heavily. Trust the processor times more than the times by the clock.

## Short-lived JVMs

Seconds of processor time on two cores. Each row adds to the one above.

| | `KryoTest` | `ReplicatedRddTest` |
|---|---|---|
| Both compilers | 47.7 | 43.9 |
| C1 alone, in the executors too | 19.6 | 22.7 |
| A class-data archive of the executors' classes | 16.7 | 16.4 |
| A larger first metaspace, and huge pages | 15.4 | 15.1 |

All but huge pages were kept. An archive takes 30 s to make, so no job waits for it. `faults/strike`, `faults/cancellation` and
`VariedNightTest` keep both compilers, so that the daemons are also tested as users run them.

## What did not work

- C1 for the test's JVM alone left its executors compiling. So the options go in `JAVA_TOOL_OPTIONS`.
- `SmallExecutorsTest` took 23 minutes of processor time under C1, in hot loops. It has both compilers again; the gain is not measured.
- The parallel collector with huge pages saved a method of `ManySchedulesTest` only 8% (80 s against 87), and was not kept.
- A profile of `SparkSqlFilesTest` is flat: Spark's closure cleaner 18%, its rules 14%, and tasks 21%. Nothing in the harness stands out.
- Most classes use about 1.2 of their two cores. One core each would take away real concurrency, so two such jobs shared a pair.
  That made their speed depend on their neighbour, and [was given up](../checks/a-steady-suite.md).
- No more clusters are shared between tests. Most of those that start one break it.

## Where the time goes

| | Minutes of processor time |
|---|---|
| A fault run, of which there are eight | 10 to 16 |
| A class of `cluster_test.py`, of which there are six | 5 to 19 |
| `SparkSqlFilesTest` | 38 |
| `FuzzerTest` | 36 |
| `TpcQueriesTest` | 30 |
| `OneOwnerTest`, `ManySchedulesTest`, `RunsOfSlicesTest` | 10, 7 and 7 |

The build takes 100 s, which leaves 32 cores about 425 minutes within the aim. The whole suite seems to need about 500. If a quiet run
agrees, no schedule reaches 15 minutes, and clusters must become cheaper to start and to poll. Running core's tests during the build would gain about a minute.

## What the change found

`UserRegistryTest` passed only after another class had started a Spark in its JVM. It now starts its own.

`StatementFuzzTest` crashed its JVM in `check_shared_class_file_load_hook`: Jazzer's agent met a class-data archive. It could pass if it
started before the archive was ready. The fuzz tests now get no archive.

`SavedStoresTest` met a draft of a checksum file that vanished as it was listed. After one file had failed its verification, the threads for
the others went on writing. `DataFileVerifier` now waits for them.

`AwkwardNightsTest` counts its 20 s by `UnstarvedClock`. The first version left out all time in which the night's threads waited for a core. A second
reader found that looser, since the night's own threads cause such waiting too. It now leaves out only what other processes take.

## The first whole run

It took 28 minutes 41 seconds and 549 minutes of processor time, for 2,959 tests, with other work beside it for about half of that time. Three failed: the two above, and the
check of formatting. So 32 cores need over 17 minutes however the jobs are packed, and **the aim of 15 is missed**. `faults/cancellation` had failed once on four
cores that others were using, with 0.29 cores busy against its limit of 0.25. It passed on twelve of its own, which it keeps; we did not find what had kept running.

## Ports and process ids that come round again

Three fixtures asked the kernel for a free port, closed it, and started a gateway there seconds later, while other jobs were asking for ports too. We saw no failure from it.
They now keep the port bound without listening (`ReservedPorts`).

`faults/strike` failed once while it removed its cluster, at a load of 200: "a process outlived SIGKILL". No such process was left afterwards. The machine has 32,768 ids, which the suite's threads use up within minutes,
and the harness looked only at the id. We take that for the cause, but have not reproduced it. The harness now also compares the process's start time, within the same 60 s.

## Where it stands

A whole run of 3,610 tests took 21 minutes and 416 minutes of processor time, with little beside it. **The aim of 15 is still missed.** `times.csv` was left as it was: jobs that were
timed under load look light, and would be packed more tightly. [Chance failures](../checks/chance-failures.md) counts the runs and failures of our search for unsteady tests.
