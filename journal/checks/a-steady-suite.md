# Making the suite pass every time

Three submissions in a row failed in CI, each in one test that usually passed. Commit `5dacbc98` is their work as it stood, with no new change.
[Chance failures](chance-failures.md) has the causes that it had already mended.

| Kind | Change | What else we considered |
|---|---|---|
| Two light jobs shared a pair of cores, so a test's speed depended on its neighbour | No job shares a core | |
| A port that one job had drawn could be taken by another | Each job has a network namespace | Ports below 32768. `ReservedPorts` already keeps a port bound, also without root |
| Jobs shared `/tmp` | Each has a folder | |
| Python packages could change from day to day | `testing/constraints.txt` | |
| A fault raced the work: both tests of `NightTest` that strike, `GatewayCrashTest`, `CrashingQueries` | A query waits at a `PipeGate` until the fault has struck | Longer queries, which a faster engine would outrun |
| A fault run passed if all its faults had missed | The check `a_fault_struck` | |

A second reader found the replaced tests as strict as the old ones, except that `SuspectedExecutorTest` now waits for a state for up to 60 s, where it looked once after 5 s.

## What failed on the way

The computer was overloaded, with a load of 100 to 200 on 32 cores.

| Job | Cause | Change |
|---|---|---|
| `execution_test.py` | An inherited `java.io.tmpdir` came after the job's own | The order |
| Both conformance jobs | They run pip, and had no network | They keep the machine's |
| `ReportPageTest` | Without a network, Chromium's own pages log to the console | Messages from `chrome://` are passed over |
| Three methods of `FuzzerTest` | They allowed an estimate no more than the old full reserve, which [a fix](../bugs/looked-up-rows-pass-estimate.md) has raised | They also allow two thirds of the scans' surviving rows. That is a little more than the engine reserves. The limit on moving too many rows is unchanged |
| `BadInputTest` | A lost file is now noticed before the tasks start | It expects `CORRUPT_STORE` |
| `VersionsTest` | The new loader refused an ordinary file | The loader |
| `SavedLoadTest` | Its fault strikes as an audit line is encoded, and a change had left that out where no log is kept | The product encodes it again |
| `FailoverTest` | It expected `SET folder=/in/*;` to be refused, which now ends at its semicolon | It checks the value, and that the next statement runs |
| `UnreadableInputTest`, 1 of 20 | Its open bug showed in a second way, which the mark did not name | The mark covers both, and the test passes only after four good runs |
| `NightTest`, 1 of 20 | [`cluster down` waited for a stranger](../bugs/down-waits-for-a-stranger.md) | The product |
| `RemoteCommandsTest`, once | Its gateway went away with nothing in its log and with Spark's scratch folder removed, as after a SIGTERM. We found nothing in the suite or the product that sends one there. Other work was stopping gateways of its own on that computer at the time, and we take that for the cause, without proof | None |

The last also showed that a client waits without a limit for a peer that accepts its connection and never speaks, if its JVM has a `spark.*` property. Spark's client sends those
before `GatewayFinder`'s time limit begins. The launcher sets none.

## A known issue's test that passed by chance

`04033450` passed the whole suite here, and then failed in CI because `ArbitraryChoicesTest.andOutlivesAnExecutor`, which is expected to fail, passed.
It killed the first executor that ran a cell and had ever read a changing RDD, in this test or an earlier one. Nothing made that executor hold any of this query's rows. If it held none, nothing was read again.
Run 25 times, it failed as expected each time, so we forced the case: with the RDD in one partition and any executor allowed to die, 4 of 5 runs passed. CI's own placement was not recorded.
The test now asks Spark which executor holds the kept rows, and kills that one between two jobs. It also names the very error that it expects.

We then read every other marked test for chance. `UnreadableInputTest` looked once at where Spark put two tasks, and would have passed had both gone to the healthy executor. It now asks until the cut-off one gets work.
The others run in one process, or fail by a size, a setting or a state that they set up themselves.

## A stack that was nearly large enough

`VariantBytesTest` once overflowed its stack in Spark's `toJson`, on the deepest `VARIANT` that we accept. Spark recurses for each level, and we take the chance to lie in the frames' sizes, which depend on what the JVM has compiled by then.
The test now gives Spark a stack of 64 MiB, so it no longer claims that a default one is enough. A query that prints so deep a value can fail in the same way. We kept the limit, since a lower one would refuse values that are stored already.
