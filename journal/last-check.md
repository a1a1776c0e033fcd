# The last check

After the last fixes, someone who had written none of the code listed the promises afresh from the brief and the documents, judged
the changes that had been made to tests, and ran [the harness](../faults) again, on this computer and on real machines.

**It found that an acknowledged load could be lost.** That and a smaller fault are mended. **Three violations are open:** a stock Python client
that waits for ever, a query that one lost machine failed, and a status without its estimate. No result was wrong, partial or of mixed versions.

## The runs

Locally, `faults/run strike --transfers 5e5 --faults 99 --seconds S`, on 5 machines and 9 cores of a busy computer. The real machines were three
clusters at once, each of 5 one-core VMs and a client's, with `faults/run record --transfers 4e5 --seconds 690` and seeds 801 to 803. Each got
the same 21 faults at fixed times over 9 minutes; heartbeats between the VMs, and a file that was never synced, were the evidence. That run was
repeated once, unchanged, after the fix. No other was repeated.

| Product at | Where | Seed, S | Faults | Loads acknowledged | Queries complete, not | Nights complete, not | Results compared | Most rows / estimate | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|---|
| `b988c41` | Local | 811, 720 | 57 | 198 | 778, 12 | 27, 0 | 1,049 | 1.50 | None |
| `b988c41` | Local | 812, 720 | 46 | 173 | 721, 16 | 26, 1 | 981 | 1.50 | None |
| `b988c41` | Real | 801 to 803 | 63 | 174 | 556, 62 | 33, 7 | 886 | 1.45 | **A lost load,** and 163 failures from it; a command gave up; a hang |
| `6c03f17` | Local | 813, 660 | 49 | 182 | 690, 12 | 25, 0 | 940 | 1.50 | None |
| `6c03f17` | Local | 814, 660 | 46 | 184 | 584, 7 | 26, 0 | 844 | 1.50 | Two hangs |
| `0d6271b` | Local | 815, 660 | 41 | 128 | 582, 19 | 21, 0 | 792 | 1.50 | None |
| `0d6271b` | Local | 816, 660 | 28 | 132 | 568, 12 | 24, 0 | 808 | 1.37 | None |
| `0d6271b` | Real | 801 to 803 | 62 | 139 | 454, 42 | 35, 2 | 804 | 1.45 | A hang; one machine failed a query |
| `dc75ee8` | Local | 817, 600 | 35 | 131 | 489, 13 | 21, 0 | 699 | 1.34 | A status without its estimate |
| `dc75ee8` | Local | 818, 480 | 30 | 167 | 758, 0 | 21, 0 | 968 | 1.50 | None |

Seed 816 had `--kinds one_way_partition isolate_machine partition freeze_machine power_loss`, and seed 818
`--kinds isolate_machine freeze_machine freeze_daemon one_way_partition`. The queries include those that read each version at the end. A fault without
evidence is not counted.

The nights used to have no two queries of one family, so no shared round had ever met a fault. Now each has two families of three.
Over 1,300 of the nights' queries were served by another's round. 1,336 queries met the loss of one worker alone, and none of them failed.

## What it found

**An acknowledged load was lost** (`b988c41`, real machines, seed 802). The machine of the leading NameNode went mute for 4 s, just as a load
created its file of transfers. The load was acknowledged as version 49, and that file was closed with no bytes: the edit log has its creation and its
closing, and no block. Appends carry files over, so versions 49 to 53 could never be read. Every query on them reported failure, while
`cluster status` said *whole*.

The cause is in two halves. If HDFS's writer meets a `ClosedChannelException`, its `close()` completes the file with what it has, and returns
normally; a stub NameNode whose `addBlock` throws one shows that every time. And [hanging up on a silent machine](silent-machines.md), which was
hours old, shut sockets in the one way that makes Java throw that exception. The second half is inferred, since the executor's log went in a
later power loss. `0d6271b` mends both: the store and the gateway hold every closed file's length against what they wrote, and sockets are shut otherwise.
With the stub, `close()` now fails. Files that Spark writes itself, as with `df.write`, had only the second half of the fix; `VerifiedHdfs` has since given them the first.

It struck in one of three clusters and in none of four local runs, so the clean runs afterwards prove little. The stub is the better evidence.
Our first guess was the power loss on all machines, which came two minutes later.

**The command line gave up with its gateway** (`b988c41`, real machines, seed 803). A gateway that was cut off for 5 s had been dismissed by the master.
Before it exited it answered that Spark was stopped, as a plain failure, so `./hypercube` did not go on at the other. No check held that promise;
reading the excused failures showed it. `the_command_line_outlives_its_gateway` now rejects that record, and `dc75ee8` calls such a gateway lost.
That commit, of four lines, has not run on real machines, and we have not seen a command go on because of it.

**Open: a stock `pyspark-client` can wait for ever.** Four queries did, in three runs, each when its gateway's machine lost power. We looked at the last
while it hung: its socket was established, with all acknowledged and no timer, and the gateway's machine knew nothing of it. That is
[the known cause](silent-machines.md), a client that sends no pings.
[Pings](../docs/sql.md) in the harness's client would make the check pass. We left them out: the stock client is what analysts have, and
the change would only hide what they can meet. The gateway has since learnt to [tell such clients](stray-clients.md).

**Open: one lost machine failed a query** (`0d6271b`, real machines, seed 802). A coordinator that was not the query's gateway went mute for 12 s, and a night's
query ended with `SLACK_EXHAUSTED`, having shuffled 1.37 times its estimate. The night ran it again, and completed. The query had begun 2 s after a
killed worker was restarted, and its gateway seems to have held only three executors. The cause was not found. The brief's promises were kept, and our own was not.

**Open: a status said `joining` without an estimate** (`dc75ee8`, seed 817), once. By reading, it is a race in the report and not rows that moved early:
`Query.status` reads the estimate before the phase. [An earlier fix](faults.md) of this symptom was incomplete. The two reads have since been
swapped, and no independent run has met that commit.

Slow or refused, but no violation:

- On one-core VMs, the clusters took 87 to 114 s after a power loss everywhere to serve and answer again. One query was refused meanwhile.
- A load was refused as a killed machine came back, because the NameNode heard only 3 of 5 DataNodes for a moment (seed 812).

## The promises, and what holds each

[The harness's README](../faults/README.md) names the check for each of the brief's five promises, and for these from the documents: a key is published
once; versions never change and keep their order; the estimate comes first, and the join is one round; exit codes; one lost machine fails no query but
its gateway's, and no night; the command line starts afresh; a night keeps its version and publishes once; and the cluster becomes whole by itself.

These were read from the records by hand, and kept: a complete night's totals are the sums of its runs, and it has its page; none of its queries took more
runs than allowed; and every member of a family is charged for the round.

These have no check under faults:

| Promise | Tested elsewhere |
|---|---|
| Losing one worker fails no query, *at scale*. The harness has 5 one-core workers and small tables, so no cell spills and no round is long | [Benchmarks](../docs/performance.md), one loss at a time |
| Long rounds go one behind another; analysts get equal turns; executors move between gateways | `AgendaTest`, `AdmissionTest`, `GatewaysTest`, without faults |
| A held version does not expire, and expiry deletes no shared file. The harness keeps every version | `RetentionTest`, without a cluster |
| Tokens, roles, limits, revocation and the audit log. The harness runs with `secure = false` | On one healthy gateway. Never across a failover |
| The times: a silent machine given up in 4 s, a new leader in 5 to 7 s, refusal after a minute. The only limit is 240 s | `faults/run stalls` measures some |
| A query ends when its client vanishes. Clients are killed, but nobody looks at what the cluster does next | An interrupt only |
| A result on the client's own disk is synced. That disk never loses power | No |
| The shell's settings and views survive a gateway; `explain` and `query` agree; `--pairwise`, CSV loads, `rings` and DataFrames are exact | Exactness, without faults |
| A store on a Kerberos-secured HDFS | `KerberosTest`, without faults |
| Rolling upgrades, adding and removing workers, 5 or 7 coordinators, backing up during loads | No test was found |

The checks also excuse more than their names suggest. A query that overlaps two faults may fail. The limit of 1.1 binds only between one recovery and
the next fault, which is seldom. Rows are known only from reports, so a query that fails outside a night is not held to 1.5. On the real machines faults
came by the clock, often before the last was mended, which excuses more; and no disk there was wiped, old or full.

## Changes to tests

All by reading. None moved a seed, or the limits 1.5, 1.1 and 240 s.

| Change | Verdict |
|---|---|
| The fuzzer asks Spark's own plan (`fc033df`) | **Stricter** on rounds. Its two new excuses are **false alarms only**: too *few* rows where Spark has dropped the sort, and an arithmetic error that Spark's own joins raise too. Answers are compared as before |
| `SkewTest`'s triangle over three values (`df60ac9`) | **Stricter.** Every old assertion stays, and there are two more cases |
| The fuzzer runs a query again if the round that it led failed (`e94fe06`, `ac038ac`) | The first was **weaker**, and excused any crash. The second is **sound**: only arithmetic or too many tuples, and the second run is judged in full. It does not prove that the arithmetic was a relative's |
| The harness waits for every copy (`54d9906`) | **Stricter** on recovery, and the original rule. The time in which a failure is excused grows with it, which the next change offsets |
| No machine but its gateway's may fail a query (`1a38e55`) | **Stricter.** It only adds a check, and a full disk or corrupt blocks no longer excuse a failure |
| The tests of progress (`7aec928`) and of `listTables` (`44412b6`) | **Sound.** Both are new, exact, and remove nothing. Only their corrected forms were committed, so there was nothing to compare |
| Ours: families in the nights, and the check on the command line | They only add. The self-test's query that may fail with its gateway is now a Python client's, since the command line's may not |

## An earlier check

Another reader made three local runs, at `36f64c9`, `8a1032d` and `ef89321`: 82 faults, 1,089 results, and no violation. Among the excused failures they
found that one master's death could cost three more workers, and that one full disk failed a query. Both are [mended](silent-machines.md), and no longer excused.
They judged these changes to tests:

| Change | Verdict |
|---|---|
| `Simulation`: slice times scaled by `Shuffle.work` | **Sound, but not comparable.** Only the final form was committed. Rounds are shorter, under the same limit. A planted endless wait and a planted lost slice both fail it |
| `Simulation`: the order of held lots drawn from the seed | **As strict.** With the bug that depended on that order put back, it fails, though in only 1 of 3,000 rounds |
| `os._exit` ending the two Python suites | **As strict.** A failure, or an error in set-up or tear-down, exits with 1; pytest with no tests, 5. A thread that never ends goes unnoticed, but those are the client's |
| `faults/checker`, and the limits 1.5, 1.1 and 240 s | **Unchanged** since before the first seeded run, but for formatting and wording |
| The harness waits for every daemon, no longer for every copy | **Weaker,** for speed: blocks left short of a copy would pass. Faults also come closer together, which is harder. Since undone |
| The phase `shuffling`, which broke "estimate first", was renamed `packing` | **Acceptable only with `faults/run ledger`,** since the rename alone satisfies the checker. That command got a new limit, 1% of the bytes before the estimate, and kept its others. CI now runs it |
| The fuzzer lets a semi join be pushed into a union (`1d6f487`) | **As strict where it matters.** It allowed one fallback of any kind; now any number, but never an inner join. The scaled buffers leave the default draws alone |
| The fuzzer allows more rounds where Spark pushes a `LIMIT` or a semi join into a block | **Weaker.** Only the final form was committed. It went by the query's text, so a join on bands alone under a `LIMIT`, or any block under a semi join, could have taken extra rounds unnoticed. Now Spark's own plan must show the cut |
| `SkewTest`'s triangle over three values became three clearing houses | **Sound, but narrower.** The limits are the same, and the old data has nothing to balance. But its checks of the answer and of copies went too, and no cycle had a variable of three values. Both checks are back, and a new triangle has one: 1.01 times the mean |
| Two tests on two executors expect the reserve (`dc142b9`) | **As strict,** by reading. Rows stay within 10% of the plan, and the estimate must be exactly the documented one. CI now runs them |

And found on the way:

- The fuzzer's check that a join ran in a round at all had been switched off since its first commit, by a line marked as temporary. `feea644`
  removes the line, and the 600 seeds of CI pass. The long runs were made without that check.
- Seed 23457 of `ManyPlacementsTest -Drounds=25000` [still trips its limit](placement-simulation.md), at `f9f1d23`. CI runs 3,000 rounds.
- "No executor is given more rows than the slack could replace" is not absolute: a task gives in after declining for 20 s.
  [guarantees.md](../docs/guarantees.md) now says so.
