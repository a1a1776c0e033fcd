# The last check

The newest comes first. Each was made by someone who had written none of the code.

## After the reduction of whole plans

**It found four violations, all of the estimate's promise, and each has a fix.** In 98 faults and 5,133 results, no load was lost, no result was wrong, partial or of mixed
versions, and nothing hung. The last three runs, with 57 faults, broke no check.

### The runs

No query of the harness took the new paths, so `faults/run layered` was written for them. Each run had 5 local machines with executors of 4 cores, all held to 8 cores of a
computer that had one to four times as much work as cores. All had `--faults 99 --seconds S`. Nothing ran on real machines.

| Product at | Seed, S, transfers | Faults | Loads acknowledged | Queries complete, not | Nights complete, not | Results compared | Most rows / estimate | Violations |
|---|---|--:|--:|--:|--:|--:|--:|---|
| `478c6f5` | 9201, 420, 2e5 | 18 | 22 | 346, 1 | 21, 0 | 1,038 | 1.50 | **1 to 4** |
| `a1052d0`, and the first two fixes | 9201, 480, 2e5 | 23 | 31 | 411, 3 | 30, 0 | 1,427 | 1.06 | **3** |
| `899131c`, and the first three | 9202, 660, 3e5 | 32 | 26 | 454, 4 | 25, 0 | 1,290 | 1.50 | None |
| `96188a0` | 9201, 480, 2e5 | 22 | 26 | 375, 3 | 25, 0 | 1,211 | 1.50 | None |
| `62fe65b` | 9203, 70, 2e5 | 3 | 6 | 51, 0 | 5, 0 | 167 | 1.50 | None |

Seed 9202 had `--kinds kill_executor freeze_executor kill_daemon freeze_daemon full_disk power_loss most_workers_gone cut_peer_port packet_loss corrupt_shuffle isolate_machine`.
Seed 9203 only killed and froze executors. The 11 lone queries that failed had lost their gateway, or it had a full disk. Within nights, six runs failed when three or four executors died
at once and took both copies of stored rows; the nights ran them again. The guarantees now list that.

By their reports, the results at `96188a0` took these paths. A night's query also runs while it waits for its layout, so the last column flatters: 67 results lost their layout in a pass, and 23 in the round.

| Path | Results | Struck while it ran |
|---|--:|--:|
| Reduced through a union | 115 | 49 |
| Through windows and lookups | 97 | 49 |
| Stored its result | 191 | 77 |
| Ran again after a false error | 103 | 46 |
| A stage as a temporary table | 195 | 99, of which 18 say that they lost the layout |
| The largest input in place | 197 | 37 |
| Groups and windows in place | 22 | 12 |
| A quorum | 58 | 23 |
| A layout in mapped files, by the night's setting | 256 | 112 |

### What it found

The first three need no fault. They need a cluster, and a query in which a part of a group raises an error that is not the query's (`again.sql`).

1. **A single cell fetched its rows twice,** 1.48 times the estimate where 1.1 is promised, and had no reserve left for a real loss. Spark runs a failed task again, whatever its error.
   The ledger now refuses another fetch after an error in the data. Local mode retries nothing, so no test had seen it.
2. **Under a grid, the join was left to Spark, with no estimate.** The block took the error for one of an early key. It now hands it on, and the query runs as it was written.
   `LostLayoutTest` holds this and the first.
3. **An estimate that called itself whole was followed by another,** that of the second run. It cannot cover that run without surveying the whole tables for every such query. It now warns of it,
   and since `62fe65b` does not call itself whole. That is a disclosure and no cure: the second estimate may be far larger, and the guarantees then listed it as a limit. The second run has since been [withdrawn](../bugs/rerun-outgrows-estimate.md).
4. **A single cell counted no rows for a small table that it read whole.** `545fd4a` had mended that meanwhile.

Not mended: under a covering query, a scan's `filtered_rows` are those that the cover left, which is not what [the field](../../docs/reference/command-line.md) is said to be.

### Changes to tests

The old workloads, seeds and limits are as they were, and CI does not run the new one. `62fe65b` is another developer's, and was read here. The other changes and fixes are the checker's own.

| Change | Why |
|---|---|
| The count of a query's blocks sets aside those of a run that was given up, if its estimate had warned | **Weaker for such queries alone.** Each block is still held to 1.5 and 1.1, and the self-test rejects a second run without the warning |
| A first run's estimate that had warned could call itself whole | **Weaker,** and in force for the third and fourth runs. `62fe65b` undid it. It lets such a query's estimate say that more may follow though none does, which is **sound** |
| A query without a join need print no estimate; the new queries have outlines | The first run was checked without these, and most of its alarms were false |
| After the first run, a fault waits 10 s for its phase instead of 60, and not for a night's first result | For more faults. But fewer then fell in a reduced round: one result lost its layout there in the second run, and 32 in the first |
| After the second, every load changes the transfers | The first run's 80 leftover files were put down to a mapped layout that was still kept, by reasoning: one of the two nights that were to displace it had the same transfers. No later run left any |

### The new promises, and what holds each

| Promise | Held under faults by |
|---|---|
| A reduction through unions, windows, groups, lookups and quorums drops no row that the answer needs, and keeps the same rows after a loss | `each_result_is_exactly_the_join` |
| A false error is never the query's, and no row is given before it | That, and `nothing_fails_without_a_fault` |
| A stored result, a stage and its temporary table outlive one worker or machine | `losing_one_worker_fails_no_query`, and the same for a machine |
| Each stage's estimate comes before its rows move | `checker/estimates.py` |
| The copies of small inputs stay within 1.5 times the estimate, also after a loss | `shuffled_rows_stay_within_the_estimate`, by the engine's own count |
| Mapped files go with their layout or their executor; stored rows go with their query | `scratch_files_go_with_their_query`, at the end of a run |

These remain unchecked under faults:

- That an executor whose copy would pass 1.5 times the estimate leaves its tasks to others. No join lost enough executors. Nor does `faults/run ledger` count a broadcast's bytes.
- That a layout is given up when its disk fills, leaves out copies to fit, or works when its files outgrow the page cache. The layouts had under 20 MB, and a mapped file was never corrupted.
- That a stage which raises an error gives way to the query as written, and a false error in a grid's join, rather than in its input.
- Cancelling on any of the new paths; cells too large for memory on them; scalar subqueries, `NOT IN`, string keys and small files as temporary tables; the ceilings; `explain`.
- All that the earlier checks list below.

## After the audit's fixes

**It found four violations. Three are mended, and one is open: a query that was short of memory went 240 s without a reply.** In 140 faults and
1,980 results, no load was lost or doubled, and no result was wrong, partial or of mixed versions. Nothing ran on real machines.

### The runs

All were on 5 local machines with executors of 4 cores, unless the table says otherwise, and the computer had two to four times more work than cores.
A *strike* is `faults/run strike --transfers 5e5 --faults 99 --seconds S`, which here could not delay packets.

| Product at | Run | Seed, S | Faults | Loads acknowledged | Queries complete, not | Results compared | Most rows / estimate | Violations |
|---|---|---|--:|--:|--:|--:|--:|---|
| `ca5dad7` | Strike | 9101, 540 | 21 | 72 | 187, 10 | 271 | 1.49 | None |
| `ca5dad7` | Strike | 9102, 540 | 22 | 58 | 178, 17 | 298 | 1.50 | None |
| `ca5dad7` | 13 cancellations, 4 machines of 3 cores | 9103 | | | | | | **1** |
| `f875895`, and the first fix | Choices | 9104, 420 | 19 | 143 | 182, 13 | 182 | | **2** |
| `3086689`, and the first fix | `faults/run cancellation`, 4 machines of 2 cores | 9105 | | | | | | None in 16 |
| `3086689`, and the first fix | Strike | 9106, 270 | 14 | 38 | 146, 6 | 242 | 1.22 | **3 and 4** |
| `b4f83e4`, and all three fixes | Choices | 9104, 420 | 18 | 125 | 187, 9 | 187 | | None |
| `b4f83e4`, and all three fixes | Strike | 9106, 270 | 14 | 31 | 127, 5 | 223 | 1.39 | None |
| `2ca377b` | Strike | 9107, 420 | 18 | 37 | 156, 4 | 264 | 1.37 | None |
| `2ca377b` | Strike, `--cores 1` | 9108, 270 | 11 | 46 | 170, 0 | 254 | 1.40 | None |
| `adfd7a7` | Strike | 9109, 100 | 3 | 8 | 35, 4 | 59 | 1.00 | None |

Seeds 9104 and 9106 were each repeated once, unchanged, after the fixes. The second had `--kinds kill_executor freeze_executor kill_daemon freeze_daemon freeze_machine kill_client full_disk
clock_skew`. The first two strikes lacked the checks for leftovers. The cancellations of 9103 were a draft of the command, and were stopped after 13 of 16.

*Choices* was a script over the harness's cluster, faults and checks of failures, and is not kept. Through the stock client, it sent appends without a key; pivots and SQL scripts
over the table being appended to; and joins over a `LIMIT` through ties, a `row_number()` through ties and a grouping by `rand()`. Its queries have counts that
hold for any right answer, so DuckDB was not asked. Each load was there once if it was acknowledged, and none of the 6 with an unknown outcome was there at all. So the
faults never fell between a load's effect and its reply, and only `test_restart.py` covers that.

### What it found

1. **A dead executor's scratch files stayed** until its gateway or its worker ended, in three cancellations of three that followed a kill. Spark deletes them only then.
   The supervisor now does (`90ac779`). No run had looked at the disks before; every strike now does.
2. **One killed executor failed a query with `row_number()` in an input,** because two of its blocks had a single copy. Two more queries failed alike under overlapping faults.
   Spark picks the second executor from a list that is up to a minute old, and ignores the outcome. Two executors had just gone to the other gateway, whose own then listened on the same
   ports, and probably took the copies; the log that would show it was lost in a later power loss. `8b78669` asks for the peers afresh. `ReplicatedRddTest` failed before it, on a list that was stale in another way.
3. **One full disk failed two queries at another machine's gateway.** A new executor could not unpack Snappy's native library, and then failed every task without naming the disk, so it did not leave.
   The checks excused this, since another fault had just ended; reading the excused failures showed it. `2ca377b` loads the codecs when a process starts. It has no test: we saw only
   that new executors have them loaded.
4. **Open: a query got no reply in 240 s.** It was `banded`, with 16 workers and 256 KiB for a cell. It crawled rather than hung. It had been planned while its gateway had one executor, and so had four
   seats; the four executors that came later stayed idle. Its four tasks used under one core together, because each small slice costs a call to the driver, which `ExecutorJoinState.claim` makes under the executor's
   lock. The repeat passed only because the same query met more executors. It then took 117 s, and three other queries and a load took 91 to 107 s beside it. Nothing here mends that.

Slow, but within the documents: in seed 9101, four queries of a few seconds stood at 90% for 85 s, while two executors declined 15,000 of their tasks. They waited for a slot on a safer executor, and
the other three seem to have been full of a night's work.

### The promises that are new

| Promise | Held under faults by |
|---|---|
| All the old ones, with several cores to an executor | Every strike |
| Cancelling frees every core and file within 5 s | `faults/run cancellation`: Ctrl-C, a killed client, a killed night and `interruptAll`, each also after a kill and during a freeze. It has no other load, and CI does not run it |
| Scratch files go when their query ends | That, and `scratch_files_go_with_their_query`, which looks only at the end of a run |
| Each block's estimate comes first, is the one reported, and binds | `checker/estimates.py` |
| Blocks side by side are all estimated before any row moves | Read from the records by hand. `union` broke it once in 7 before `3086689` promised it, and never in 18 after |
| A kill, a freeze or a partition accuses no query; a healthy gateway is never called stalled | `no_fault_is_taken_for_a_crash`, and `the_command_line_outlives_its_gateway` |
| An input that cannot be computed again outlives one machine | `ranked`, which has no ties; and *choices* |
| A request reads one version; a load without a key is not applied twice | *Choices* only |

These have no check under load and faults, besides [those listed before the audit](#the-promises-and-what-holds-each): that a gateway which really stalls or crashes is restarted and its query confined
(`GatewayCrashTest`, `CrashingQueries`); that `/ready` means progress, and that a crash loop is reported (`StallDetectorTest`, `CrashLoopTest`); that a join which would not fit the disks waits or is refused
(`FullDiskTest`); and that the shell keeps its pin across gateways (`FailoverTest`).

### Changes to tests since `d5c2091`

By reading. None moved a fault test's seed, or the limits 1.5, 1.1 and 240 s.

| Change | Verdict |
|---|---|
| `estimates.py` rewritten | **Stricter.** It demands all that the old one did, and now figures, blocks and nights. A second block's timing is held only by the clock, and only without a fault |
| A gateway's full disk no longer excuses `./hypercube` | **Stricter** |
| Executors of 4 or 2 cores instead of 1 | **As strict, but different.** No fault test in CI has one core any more; seed 9108 above did |
| `lateral` expects 2 rounds, not 1, since a run that failed (`253f372`) | **Sound.** The query and its expectation were both new, one block does feed the other, and the check is an equality |
| `assertBreaks` runs only the named check | **As strict.** It never asserted anything of the others |
| A stock client's `OUTCOME_UNKNOWN` | **Unchanged.** For a query it is a failure like any other, with no excuse of its own |
| `test_work_outside_the_cube_shows_progress` waits for 0.5 | **As strict** in what it asserts, which is still exactly 0.5. The old one could read 0.25 |
| `FullDiskTest`, `FamiliesTest`, `SmallExecutorsTest`, `Outcome` | **Stricter** or as strict. The two old cases of a full disk must now be refused, and two new ones fill it under a running join. `Outcome` excuses the same two causes |
| CI fuzzed 160 single blocks instead of 600. Only those have the awkward types and a fixed number of rounds | **Weaker.** Restored (`31a6986`) |
| The fuzzer excused any fallback of a block that has an overflowing condition | **Weaker.** The fallback must now give that reason (`31a6986`). Such a case's rounds and estimate are still not checked |
| The fuzzer excuses any error that Spark raises too, where it excused only arithmetic | **Weaker,** and left so, since such a query has no answer to compare. The excuse for an overflow that Spark does not share is gone |
| The fuzzer's other allowances | They apply only to nested queries and to clusters, which were not fuzzed before |

This check's own changes only add to the tests. Nobody else has read them, or its three fixes.

## Before the audit

After the last fixes, someone who had written none of the code listed the promises afresh from the requirements and the documents, judged
the changes that had been made to tests, and ran [the harness](../../faults) again, on this computer and on real machines.

**It found one violation, which is mended: a load was reported as failed by a client that could not know.** In 350 faults and 5,695 results, no load was lost,
no result was wrong, partial or of mixed versions, and nothing hung. On the final commit, 96 faults, 63 of them on real machines, broke no check.

### The runs

Locally, `faults/run strike --transfers 5e5 --faults 99 --seconds S`, on 5 machines and 10 cores of a busy computer. The real machines were three
clusters at once, each of 5 one-core VMs and a client's, with `faults/run record --transfers 4e5 --seconds 690 --cramped 0`. Each got the same 21 faults
at fixed times over 9 minutes; heartbeats between the VMs, and a file that was never synced, were the evidence. Seeds, workload and faults there
are those of [the check before](#the-check-before), since they found its violations.

| Product at | Where | Seed, S | Faults | Loads acknowledged | Queries complete, not | Nights complete, not | Results compared | Most rows / estimate | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|---|
| `9a8fc4c` | Local | 820, 300 | 21 | 63 | 195, 3 | 8, 1 | 275 | 1.37 | None |
| `14ba348` | Local | 821, 660 | 40 | 139 | 444, 12 | 22, 0 | 664 | 1.44 | None |
| `14ba348` | Local | 822, 660 | 48 | 147 | 475, 18 | 21, 2 | 685 | 1.50 | **A load wrongly sure that it had failed** |
| `14ba348` | Local | 823, 600 | 26 | 140 | 468, 8 | 20, 0 | 668 | 1.50 | None |
| `14ba348` | Local | 824, 600 | 31 | 112 | 278, 11 | 13, 0 | 408 | 1.40 | None |
| Nearly `6e84598` | Local | 822, 660 | 48 | 135 | 440, 14 | 20, 0 | 640 | 1.49 | None |
| Nearly `6e84598` | Local | 825, 660 | 40 | 121 | 416, 7 | 20, 1 | 616 | 1.50 | None |
| `6e84598` | Local | 826, 600 | 33 | 98 | 264, 15 | 16, 0 | 425 | 1.40 | None |
| `6e84598` | Real | 801 to 803 | 63 | 241 | 903, 43 | 41, 1 | 1,314 | 1.50 | None |

`6e84598` is the final product. "Nearly" lacks its three lines in `GridPlanner.cost`, which act only on a cell that overflows under `--workers`. Seed 823 had
`--kinds one_way_partition isolate_machine freeze_machine power_loss kill_machine full_disk`, and seed 824 `--cramped 0.75`. Seed 822 was repeated once, unchanged,
after the fix. A run on the VMs was stopped unread at its first fault, to start again on the final commit. The queries include those that read each
version at the end. A fault without evidence is not counted.

No cell in the harness had ever been too large for memory. Now one query or night in four gets 256 KiB to 4 MiB for a cell. 525 queries overflowed,
327 of them while a fault held. 678 queries met the loss of one worker alone, and none of them failed.

### What it found

**A load was called failed by a client that could not know** (`14ba348`, seed 822). The gateway's machine was killed under `./hypercube load`. gRPC said
`UNKNOWN: channel closed`, which was not among the signs of a lost gateway. So the command did not go on at the other, and ended with exit code 1:
nothing published. That happened to be true. A moment later it would not have been, and a user who repeated the append without its key would have doubled it.
All 17 checks had passed; reading the excused failures showed it. `a_broken_connection_is_never_a_plain_failure` now rejects that record, and no other
of this check's or the last. `b69af64` calls such a gateway lost. The error came once in all runs, so the clean repeat proves little, and `CodedFailureTest` is the
better evidence. The fix still goes by gRPC's words: an error that nobody has listed would do the same.

**The three violations that were open did not return,** under the seeds and faults that had shown two of them: no stock client hung, no single machine failed a query,
and no status lacked its estimate. Each had been rare, and a seed does not fix the timing, so this supports their fixes without proving them.

Slow or refused, but no violation: on one-core VMs, the clusters took 59 to 102 s to answer again after a power loss everywhere, and refused some requests meanwhile.

### The promises, and what holds each

[The harness's README](../../faults/README.md) names the check for each of the five promises, and for those of the documents that it holds.
These were read from the records by hand, and kept: a complete night's totals are the sums of its runs, and it has its page; and none of its queries took
more runs than allowed.

These have no check under faults:

| Promise | Tested elsewhere |
|---|---|
| Losing one worker fails no query, *at scale*, or with several cores to an executor. The harness has 5 one-core workers, and no round is long | [Benchmarks](../../docs/performance.md), one loss at a time; `JoinStageSchedulerTest` |
| Whatever a round does only when it is alone, such as taking a slow cell's last pieces. The harness's rounds seldom are | `FetchGroupQueueTest`, without a cluster |
| `./hypercube` goes on at another gateway with a *load*, or when its gateway's disk is full. The checks excuse both | `AuditLogTest`, for the error's code |
| A night over several gateways; equal turns for analysts; executors move between gateways | `AgendaTest`, `AdmissionTest`, `GatewaysTest` |
| A client is told after a partition that outlasts its connection | `strays.py`, by hand only |
| Files that Spark writes itself, as with `df.write`, are never short | `ShortFilesTest`, with one planted error |
| A held version does not expire, and expiry deletes no shared file. The harness keeps every version | `RetentionPolicyTest`, without a cluster |
| Tokens, roles, limits, revocation and the audit log. The harness runs with `secure = false` | On one healthy gateway. Never across a failover |
| The times: a silent machine given up in 4 s, a new leader in 5 to 7 s, refusal after a minute. The only limit is 240 s | `faults/run stalls` measures some |
| A query ends when its client vanishes. Clients are killed, but nobody looks at what the cluster does next | `GatewaysTest`, for a killed client; not for a silent one |
| A result on the client's own disk is synced. That disk never loses power | No |
| The shell's settings and views survive a gateway; `explain` and `query` agree; `--pairwise`, CSV loads, `rings` and DataFrames are exact | Exactness, without faults |
| A store on a Kerberos-secured HDFS | `KerberosLoginTest`, without faults |
| Rolling upgrades, adding and removing workers, 5 or 7 coordinators, backing up during loads | No test was found |

The checks also excuse more than their names suggest. A query that overlaps two faults may fail. The limit of 1.1 binds only between one recovery and
the next fault: for under a tenth of the local ledgers. Rows are known only from reports, so a query that fails outside a night is not held to 1.5. On the real
machines faults came by the clock, often before the last was mended, which excuses more; no disk there was wiped, old or full, and no cell overflowed.

### Changes to tests

All since `0d6271b`, by reading. None moved a seed, or the limits 1.5, 1.1 and 240 s.

| Change | Verdict |
|---|---|
| Families in the harness's nights (`9d78ce8`) | **Stricter.** Six more queries, under the same limits; the first four and all draws are as before |
| `the_command_line_outlives_its_gateway` (`1ec442d`, `0bf0193`) | **Stricter.** The self-test's case that used to pass must now fail. But it looks only at queries, which is how the load above got by, and its excuse for a full disk has outlived its reason |
| `Simulation` and `JoinStageSchedulerTest` get new beginnings and faults (`3752a65`) | **Stricter.** The old tests keep their draws and assertions. The test of a false accusation leaves out rounds with small cells, a [documented limit](../../docs/reference/guarantees.md) |
| `strays.py`, corrected twice before its first commit | **Sound.** It first shows that the client could not notice by itself. Only its final form was committed. It turns the client's retries off, and is skipped without root |
| `AgendaTest`, `FetchGroupQueueTest` and `Executor` pass new arguments | **As strict.** No expectation changed |
| `GatewaysTest`, `TileBlockFuzzTest` and `Trial` do more; the other tests are new | **Stricter.** They only add |
| Ours: little memory (`4803660`), and the check on broken connections (`9d8306d`) | They only add, and `--cramped 0` is the old workload. A developer who wrote neither read both, and found that they remove and loosen nothing |

## The check before

Another reader made eight local runs (seeds 811 to 818) and two on real machines, at `b988c41`, `6c03f17`, `0d6271b` and `dc75ee8`: 457 faults, 125 of them
on real machines, 1,608 loads and 8,771 results. No result was wrong, partial or of mixed versions. They found:

| Violation | Cause, and fix |
|---|---|
| **An acknowledged load was lost** (`b988c41`, real machines, seed 802). The leading NameNode went mute as the load created a file, which was closed with no bytes. Five versions could never be read, while the cluster was called *whole* | If HDFS's writer meets a `ClosedChannelException`, its `close()` completes the file with what it has; a stub shows that every time. [Hanging up on a silent machine](../decisions/silent-machines.md) threw one, by inference. `0d6271b` holds every closed file's length against what was written. The first guess, a power loss two minutes later, was wrong |
| The command line gave up with its gateway (`b988c41`, real machines, seed 803) | A dismissed gateway said that Spark was stopped, as a plain failure. `dc75ee8` calls it lost |
| A stock `pyspark-client` waited for ever, four times in three runs, when its gateway's machine lost power | It sends no pings. They were left out of the harness, since analysts have the stock client. The gateway now [tells such clients](../decisions/stray-clients.md) |
| One machine, mute for 12 s, failed a night's query with `SLACK_EXHAUSTED` (`0d6271b`, real machines, seed 802) | Not known. [Five ways](../decisions/one-lost-machine.md) have been closed |
| A status said `joining` without an estimate, once (`dc75ee8`, seed 817) | A race between two reads, swapped in `e8ec0c5` |

On one-core VMs, the clusters took 87 to 114 s to answer again after a power loss everywhere. Their verdicts on tests:

| Change | Verdict |
|---|---|
| The fuzzer asks Spark's own plan (`fc033df`) | **Stricter** on rounds; its two new excuses are false alarms only |
| `SkewTest`'s triangle over three values (`df60ac9`); the harness waits for every copy (`54d9906`); no machine but its gateway's may fail a query (`1a38e55`) | **Stricter** |
| The fuzzer runs a query again if the round that it led failed (`e94fe06`, `ac038ac`) | The first was **weaker**, and excused any crash. The second is **sound**, but does not prove that the arithmetic was a relative's |
| The tests of progress (`7aec928`) and of `listTables` (`44412b6`) | **Sound.** Only their corrected forms were committed |

## The first check

A third reader made three local runs, at `36f64c9`, `8a1032d` and `ef89321`: 82 faults, 1,089 results, and no violation. Among the excused failures they
found that one master's death could cost three more workers, and that one full disk failed a query. Both are [mended](../decisions/silent-machines.md), and no longer excused.

| Change | Verdict |
|---|---|
| `Simulation`: slice times scaled by `Shuffle.work` | **Sound, but not comparable.** A planted endless wait and a planted lost slice both fail it |
| `Simulation` draws the order of held lots; `os._exit` ends the Python suites; a semi join may be pushed into a union (`1d6f487`); two tests expect the reserve (`dc142b9`) | **As strict** |
| `faults/checker`, and the limits 1.5, 1.1 and 240 s | **Unchanged** since before the first seeded run |
| The harness waited for every daemon, no longer for every copy | **Weaker.** Since undone |
| The phase `shuffling`, which broke "estimate first", was renamed `packing` | **Acceptable only with `faults/run ledger`,** which CI now runs |
| The fuzzer allowed more rounds under a `LIMIT` or a semi join, by the query's text | **Weaker.** Now Spark's own plan must show the cut |
| `SkewTest`'s triangle became three clearing houses | **Sound, but narrower.** The checks that it lost are back |

They also found that the fuzzer's check that a join ran in a round had been off since its first commit, and so for the long runs until then (`feea644`); that seed 23457 of
`ManySchedulesTest -Drounds=25000` [tripped its limit](../measurements/placement-simulation.md) at `f9f1d23`; and that a task gave in after waiting 20 s for a safer executor.
