# Wide jobs: launching a job without Spark's scheduler

## The problem

At full size a securities query would need about 2,400 of Spark's tasks, and a night of them would wait over 2,300 s for Spark's one scheduler thread. That is an extrapolation from 4 and 16 executors with
magnified thresholds. A night of 300 s allows 100 tasks for a query. Small test data hides this, since nearly every query then fits one task.

Most of those tasks only read a layout's shards where they lie. They need no placement, since the layout has decided it. So the driver can send each executor one message, and have it compute its own partitions in *lanes*.

The first step was jobs without a shuffle, sent straight to each executor. [The tree](#the-tree) and [relaunching](#relaunching-after-a-loss) came later.

## Which jobs

| Option | |
|---|---|
| Every job whose RDD reads a layout, as in the prototype | A write of files asks Spark's commit coordinator about its stage, and a lane has none. A program's own function may need its session's jars |
| Call the executors from each place that runs a job | Cancellation, job groups and the leases of scratch data all hang on `JobInterceptor`, and would be written again |
| **The caller allows lanes, and the interceptor decides** | Four callers do: a grid's passes, copied sides, stored stages and a gateway's results |

The interceptor decides for each partition, since a grid's pass is one job over a union of survivors, files and other grids. Spark gets the others at once, as a job of its own.

A first plan was to refuse plans with users' code by looking at the logical plan. A DataFrame made from an RDD hides such code. So the serialiser looks instead: it refuses any class that our own loader does not have, and Python's.
Lanes have that loader, and so never see one session's class in the place of another's.

The prototype read the RDD once for each lane. Here each partition reads its own copy, as a task does, so that a failed partition's accumulators and state cannot reach another's. That costs what a task's reading costs. Reading it once for each lane is not safe: an accumulator joins the task that is current when it is read, and closures keep state.

## Failures

| Option | |
|---|---|
| Hand the whole job to Spark, as in the prototype | One killed executor made its night three times as long |
| Try again in lanes | Needs our own rules for declined tasks, full disks, damaged blocks and mistaken queries. Spark's scheduler and our plugins have them all |
| **Leave only the unfinished partitions to Spark** | A lost executor costs its own share. Errors come in Spark's words, one attempt later |

An executor answers once, so its loss also costs the partitions that it had finished. A task's would have been kept. The worst case is the same, a loss at the job's start, and the ledger grants the repeated reads as before.

With one answer, a mistaken query would not fail until all its other lanes had ended, which may be never. So an executor reports its first failure at once, and starts no further partition. What executors leave unfinished otherwise goes to Spark as one job, once all have answered. At first it was one job for each executor, which multiplied `spark.driver.maxResultSize` by their number.

A killed iterator may end early without an error. So a lane that was killed gives no result, even if its function returned.

## Sharing the cores

A pool of one thread for each core would let a runaway hold every lane on every machine. `LaneScheduler` has `QueryPool`'s rules: analysts take turns, a held query lends its lanes, and an interactive one gets a few more.
Executors report their lanes with each measurement, so fair shares count them.

A first version also capped an executor at four lanes for each core. A reader saw that four runaways in turn would then stop every other query. The cap is gone, and the number of held queries is the bound.

The same reader saw that lanes could all wait for a lost stage whose computing needs a lane. So a lane never waits for one, and leaves its partition to Spark. `RepeatedLossesTest` holds a stage's computing at a gate, and asks as a lane would.

Lanes take none of Spark's slots, which only the driver could hand out. The price is that an executor can run twice as many threads as it has cores, each with a task's share of memory.

Task ids come from Spark's own counter. A range of their own was rejected, since a stored block's name has only an id's low 31 bits.

## What each change gained

Lanes are the only difference between the two builds: `753e93a2`, and that with the change of `e29f0162`. They ran in turn on 32 quiet cores, three times each. **The first run of each passed the time limit that it was given, so there are two figures and not three.**
Why the first runs were slower is not known. Every answer of the other runs matched DuckDB's.

`bench/run gateway --machines 16 --queries 10 --warm-up 1`, securities, magnified 3,000 times. For each query:

| | Spark's tasks | The gateway's CPU, s | Its messages |
|---|--:|--:|--:|
| Before | 415, 415 | 2.82, 2.87 | 7,919, 7,870 |
| With lanes | 104, 104 | 2.58, 2.63 | 5,860, 5,895 |

`bench/run race --small --scale 8 --queries 100`, securities, on four machines and not magnified:

| | Wall, s | Executors' CPU, s | The gateway's CPU, s | Spark's tasks |
|---|--:|--:|--:|--:|
| Before | 36.0, 47.3 | 498, 535 | 168, 171 | 1,925 |
| With lanes | 38.1, 35.8 | 552, 512 | 165, 161 | 1,397 |

**Three quarters of the tasks are gone, and the night is no faster.** Four machines never waited for Spark's scheduler. The whole command's CPU time was 1.6% higher with lanes.

We expected the gateway's CPU time to fall with the tasks, at 3.9 ms each, which would have been 1.2 s. It fell by 0.24 s. The figure includes a cold JIT compiler, and 5,900 messages for a query remain. Neither has been profiled, so that is the next step.
The goal is 5 tasks, apart from grids' own, and 0.8 s.

## The tree

A securities query makes about ten calls to every executor. At 250 machines that is 5,000 messages, and a query may cost the gateway 0.8 s. These options were reasoned, and only the last was built.

| Option | |
|---|---|
| Announce over a layout's `PeerExchange` | It has the tree and its retries. But one loss closes it, which is just when a job must be launched again, and it gathers no answers |
| The driver sends to each of √N relays | 16 messages for a call at 250 machines, and still growing with the cluster |
| Relays that wait for all their answers | One slow executor would hide who else has finished, which a grid's passes need to know. A frozen relay would look like a long job |
| **One root, relays that report in bounded time and remember nothing, and numbered calls** | One message for a call. A long call is asked about again, after 0.2 s at first and 1.6 s at most |

The safeguards lie at the two ends, so the relays need none. An executor starts its calls by their numbers, once each, and keeps an answer until the driver releases it with a later call.
Direct calls are numbered too, since callers rely on order: a pass before its round's drop, and a launch before its stop. The price is that a call which is stuck in a frozen relay holds up the later ones, for about a second, once.

A relay's port may pass to another executor, even one of another gateway. So a request names the inbox that it is for.

Only the silent end of a link is left out of the tree. Blaming both ends would leave out every root that had met one frozen executor, just after a loss.

**A wrong guess:** that trying another tree would always do. With every link cut, the simulation found one column of the grid in each try, which would take 18 s at 250 machines. Now an executor that two trees have missed is called directly.

With a safeguard taken out, a test failed for each of these: running once, order, passing over a call that never came, the time limits, the inbox's name, the limit on answers, and leaving out the silent.
So did one for each of: a single relaunch, a job planned before a loss, giving way to a lost stage, and telling a lane's failure at once.
`faults/run layered` on four machines kept every promise in two runs: one with two killed executors, and one with `directPeers=1`, two frozen executors and a cut link.

## Relaunching after a loss

| Option | |
|---|---|
| Launch the lost partitions at once on any executor | They would wait in lanes for the next generation, and then fetch all their rows from its owner, which the query must pay for |
| **Keep them on the driver until the next generation names the owner** | A shard that is read where it now lies moves no row. A partition whose shards were dealt to several executors fetches the others, and asks for a grant first, as a task does |

A partition is launched again only once, since it may be what killed its executor. A job that was planned before the loss takes the same way, and no longer becomes Spark's tasks.

Lanes that wait for the next generation asked the driver twice in 50 ms, which at 2,000 cores would be 80,000 requests a second. The driver now holds the request for up to a second. Afterwards they asked where each shard was, and now ask once for a partition. Neither was measured.

The test of a mistaken query had never run in lanes: it chose its partition by `spark_partition_id()`, and that query took no wide job. It now chooses by key, and checks that there was one.

## Which messages a query costs

`bench/run gateway --machines 4 --queries 10 --warm-up 1`, with an agent that counted the gateway's RPCs by their class. Each column is one run on a crowded machine, so CPU times say nothing, and are left out. Every answer matched DuckDB's.
The first run lost an executor, for a reason that was not found out.

| Requests in both nights, 20 queries | Before | With the tree | With the other calls, broadcasts and fewer reports |
|---|--:|--:|--:|
| Launches of lanes, passes, evictions, drops, removals of shuffles | 608 | 170 | 179 |
| Asking again, and fetching large answers, for calls of any kind | | 98 | 207 |
| A layout's degrees and busy times | 92 | 100 | 34 |
| A task's report of fetched survivors | 7,308 | 7,320 | 1,556 |
| Fetching and removing broadcasts, and reports of stored blocks | 3,844 | 3,674 | 3,531 |
| Spark's tasks: launches and their states | 3,579 | 3,582 | 3,567 |
| **TCP segments for a query of the second night** | **3,070** | **2,872** | **1,812** |

The tree divides its calls by the number of executors, but they were under a twentieth of all. Asking again takes back some of that here, and does not grow with the cluster. **We expected the calls to every executor to be the largest kind, and the largest was a statistic:** a task told the driver the bytes of each wave of shards that it had fetched. It now tells it once.

Small copied sides are still Spark's broadcasts. The tree only puts the value where a task looks first, so Spark's memory manager holds it, and an executor that has missed it fetches it as before.
Only 20 broadcasts went that way, and the executors' lookups of blocks fell from 1,207 to 1,167. The others were not told apart. They include the code of each of Spark's stages, and cached inputs, so the next gain is in having fewer of those.

## What is left

- A grid's join is still Spark's. Shuffles and readers of stored rows [came later](shuffles-in-lanes.md).
- Spark itself still sends each executor a message to remove a shuffle, a stored RDD or a stage's code. A copied side of over 1 MB is fetched in Spark's way.
- The driver still writes each executor's part and reads its answer. Relays merge no results.
- A lost partition that reads a shuffle, or a lane that gives way to a lost stage, becomes a task.
- The tree has run on four executors, and on 250 only in a simulation. `faults/` aims nothing at it.
- Spark's pages do not show lanes.
- No lane takes work from a slow executor. A task could, after its wait for locality.
