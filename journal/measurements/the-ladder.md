# The ladder of real clusters

Each step asks what one computer cannot answer. [large-runs.md](../decisions/large-runs.md) has the rehearsals, and bench/results/ the records.

All machines were virtual, with AMD EPYC cores of 2.6 GHz and 4 GiB for each core, 2 to 3 ms apart. Their traffic passed through tunnels that use their own cores. Three more machines of 8 cores
coordinated. Every figure is one run. The monitors count sent bytes on several devices of a tunnel, so the records' `usage.network_bytes` is about three times too high there.
In the first run the kernels received 584 GB, the scans of HDFS included, against the night's own count of 492.

## 32 machines of 8 cores

**Question.** Do a full machine's memory, disk and recovery hold over a real network? A machine has 24 million transfers here, as at full size.
One computer of 32 cores holds four such machines at most, where a quarter of the rows never leave their machine and a lost one takes a quarter of the cores.
So it cannot show what the layout's exchange, the triangles' tiles or a power cut cost among 32. The first run is of 0206446c, which rebuilds the whole
layout after a loss, so that its findings can steer recovery by shard and the scheduler.

**A second question, on the same machines.** In that night the workers were 40% busy, and most of the 32 queries in flight were waiting for a pass. Is the number in flight the limit,
or the slowest machine? Local executors have no round trip and no uneven hosts, so they cannot tell. The same night is run again, cold, with 192 in flight and no fault.

| 0206446c, 768 million transfers, 2,000 queries | Seconds | First result | Executors busy | Sent, GB |
|---|--:|--:|--:|--:|
| 32 in flight, power cut at 358 s | 622 | 125 | 31% | 492 |
| 192 in flight, no fault, nothing to append | 456 | 145 | 33% | 341 |

Memory and disks held: no worker had under 4.6 GB of memory, 5.9 GB of data disk or 18 GB of scratch free. The first run's sample was checked, and no answer was wrong. The second has the same digest of all rows.

**Our first guess, too few in flight, was wrong.** Half of the results were out after 326 s against 358, and 12 s of that difference is the append. At any time about three machines had 45 to 60% of their CPU
taken by their hosts, each for 3 to 10 minutes, and every pass waits for the slowest. The executors needed 1,536 CPU-seconds each, which is 192 s of 8 cores.

## 250 machines of 1 core

**Question.** Does the full-size mesh hold? With 250 executors and 4,000 shards, is the layout never built again without a fault, and does a pass take under 300 ms?
One computer has the memory for about 60 executors, and they share its cores, so it shows neither the relay grid at this size nor a pass's latency.
The same machines also race relays against direct messages, which relaying.md left open.

| b0ce3758, 60 million transfers, 200 queries | Result |
|---|---|
| Relays, power cut at halfway | 381 s, with 100 results after 214 s. No wrong answer in the sample |
| Direct messages, no fault | Stopped at 330 s with 88 results |
| The layout | Built once, in 25 s. Six moves away from slow machines took 4.5 to 10.6 s each, in the background. The lost machine's 16 shards were back after 5.0 s |
| A pass, with one query at a time | About 130 ms, from the slope between queries of 5 and of 75 passes |
| The plain triangle | 17 s on 249 cells. It shuffled its estimate, and the busiest worker had 1.03 times the mean |

**The mesh holds, and relays stay. But the rate is far too low:** 0.8 queries a second with 32 in flight, where the full size needs about 10. So under load a pass took about 2 s, against a must of 300 ms.
An executor spent a quarter of a CPU-second on each query, on hardly any data, and a query that left 10,000 rows sent 46 MB. [cost-of-a-pass.md](cost-of-a-pass.md) has what was done about it.

## 32 machines again

**Question.** With recovery by shard, shards that move away from slow machines, the one scheduler and cheaper twin messages, does the night take 6 minutes, and does a lost worker cost at most 1.10 times?
The first runs were held up by machines whose hosts took half of their CPU for minutes, which a local test only imitates. Two cold nights, one with the power cut and one without.

| 4bd9ac90 | Seconds | First result | Executors busy | Sent, GB | Rows shuffled |
|---|--:|--:|--:|--:|--:|
| Power cut at 312 s | 419 | about 100 | 39% | 409 | 12.8 billion |
| No fault, nothing to append | 379 | about 85 | 38% | 341 | 7.5 billion |

Both have the digest of the run whose sample was checked. The lost shards were back after 6.0 s. The ratio is 1.10, but the runs differ in more than the fault: by 6 s of append, and because the
cross-border triangle shuffled 8.9 billion rows in the first, where 0206446c shuffled 2.6. On the 31 workers that were left, the plain triangle got 22 cells and took 34 s.

**The cores were still idle for over half of the time,** with up to 384 queries in flight. Of eight threads for passes, 1.4 to 5.7 were running, and the others had no work.

## Both sizes, after the cures

**Question.** Do the cures for what those runs showed work where the faults were seen? On 32 machines, reductions had waited for memory and for room on their links. On 250, a pass had a large fixed cost.
Each cure was tested only with members in one process, which have no network and no slow hosts. One cold night with a power cut at each size, since the full size depends on both.

**fc5b5b16 hung on 32 machines.** It had 1,907 results after 305 s, with the power cut at 226 s. Then the workers stood idle for 260 s, until we stopped it. The 93 queries that were left all waited for their reductions,
and were of a few forms. We gave the machines back before we had seen the hang, so there are no stacks, only logs. The layout had had six generations by then.

**Question.** Is the hang gone with its fix, under the same moves of shards and the same loss? It did not show in any local run, where covering queries end long before shards have moved twice.

The cause was found by reading, three times independently: a covering query that was handed from generation to generation could be left unfinished by a middle one ([recovery-by-shard.md](../decisions/recovery-by-shard.md)).

| fe2dfc7f, power cut at 240 s | |
|---|---|
| The night | **326 s,** against a must of 360 and an aim of 180. The digest is that of the checked run. The layout had ten generations in it, and the loss was mended in 10 s |
| The first result | After about 85 s, of which the append took 17 and the layout 25 |
| Executors busy | 45%. Hosts took 4% of the CPU, where they had taken 7 to 11%, so part of the gain is luck |
| The most that a query shuffled | 1.2 times its estimate |
| The plain triangle, alone | 24.5 s on 22 cells of 31 workers |

No night without a fault was run at this commit, so the cost of the loss was measured only at 4bd9ac90.

**Two gaps.** The cross-border triangle again planned 8.9 billion rows, where other runs shuffled about a third of that. Both times it was among the first queries to start. It ran for 248 s, and sent a third of the night's bytes. [long-rounds.md](../decisions/long-rounds.md) has the cause.
And 26 queries still have the cap of 10^15 for their bound.

| 250 machines, 200 queries | b0ce3758 | fe2dfc7f |
|---|--:|--:|
| The night, with a power cut at halfway, s | 381 | **227** |
| Half of the results, s | 214 | 127 |
| Queries a second, before the cut | 0.8 | 2.1 |
| The first layout, s | 25 | 15 |
| The loss mended, s | 5.0 | 5.9 |
| Sent, GB | 82 | 61 |
| The plain triangle, s | 17.1 | 12.0 |

The digests agree. The second build also has more queries in flight, and we did not time the changes one by one, nor a pass. The machines were 47% busy, and their executors 26%.
We take the tunnels for most of the difference. The full size needs about 10 queries a second, so **the fixed cost of a query on 250 machines is still the main risk.**

## Six billion transfers

**What could be had.** 446 core-hours were left, which hold 250 machines of 8 cores for 13 minutes. Starting them, formatting, generating and loading take about nine of those, and the first result one more.
The same hours hold 128 such machines for 25 minutes, which should be enough for all 6 billion transfers and all 2,000 queries, on half of the 2,000 workers. We chose that.

**A first question, for 6 machines.** Does a machine of 8 cores and 32 GB hold 47 million transfers, twice the most so far, through a whole night with relays and a power cut?
The large run cannot be repeated, and one computer has the memory for only three such machines, which are too few to relay.

**The question for 128 machines.** Does the night over 6 billion transfers end, with right answers, while a machine dies, and how long does it take?
Nothing smaller passes 2^32 rows in a table, or has 300 million keys in a filter.

| Cold, 2,000 queries, with a power cut at halfway | 6 machines, 73d2f93e | 128 machines, 2c600296 |
|---|--:|--:|
| Transfers | 282 million | **6 billion** |
| The night, s | 381 | **614** |
| The append; the first layout, s | 12; 42 | 33; 56 |
| The first result; half of them, s | about 85; 281 | 149; 370 |
| The loss mended, s | 6.8 | 9.8 |
| Executors busy, by night.json | 51% | 44% |
| Executors' CPU time for each transfer, µs | 32 | 43 |
| Sent, GB | 106 | 4,419 |
| The most that a query shuffled, over its estimate | 1.5 | 1.06 |
| Least free memory, data disk and scratch on a worker, GB | 4.9, 3.6, 20 | 4.6, 1.2, 12 |

No query failed or ran twice. The six relayed although they were so few (`spark.hypercube.directPeers = 2`), their coordinators had four cores, and their answers were not checked.
The one query at exactly 1.5 times its estimate fetched all its rows twice, which is what its reserve is for.

**The small run was worth more than we expected.** Its NameNode exited without any fault, which led to [a bug that could lose an acknowledged change](../bugs/edit-acknowledged-unjournalled.md).
The large run had the fix, and no failover.

**Getting started took 7 minutes,** from asking for the 131 machines to the night's start: 128 s to start them, about 60 to copy the build and format, 112 to generate, 69 to load and 35 to restart.
Copying had taken four minutes for 250 machines. We now sent the jars' contents as one zstd archive of 148 MB instead of 980, without the native code for RocksDB, QUIC and other platforms, and without the client's class archive.
The tables are generated with day 90 apart, in 18 bytes a transfer, since the earlier way would have overfilled the data disks.

**Where the 614 s went,** by the monitors and night.json. [The kernel](../decisions/semi-join-kernel.md), [borrowed covers](../decisions/borrowed-covers.md) and [the work for each shard](work-for-each-shard.md) followed from this. None of them has been timed at this size.

| Seconds | Workers busy | What ran | What we suspect |
|---|--:|---|---|
| 0 to 33 | 2% for 20 s | The append of 67 million rows | The gateway reads 2,048 footers on eight threads, each from another machine |
| 33 to 62 | 11 to 16% | Checking, and the census | The gateway used 5.5 of its 8 cores |
| 62 to 118 | 24 to 37% | The layout | Free memory fell at a steady rate meanwhile, so the VMs' first touch of heap pages may set the pace |
| 118 to 580 | 30 to 89% | The queries | In one look, 281 of about 320 queries in flight waited for a reduction. For about 90 s in all, up to 200 reductions waited for memory. Shards were dealt anew by speed eight times |
| 580 to 614 | 7 to 11% | The last 70 queries, mostly rings of eight | Their reductions had taken up to 540 s, and they were then joined on few cores |

Of the bytes, the layout took about 500 GB and the two unfiltered triangles 1,065. Another 71 queries took 2,300 GB, and the median query 78 MB. The gateway itself sent up to 138 MB a second by its monitor, for a reason that we do not know.
49 queries had the cap of 10^15 for their bound.

**The plain triangle, alone,** took 72 s on 119 cells of 127 machines. It shuffled exactly its estimate of 42 billion rows, where the textbook cube ships 90 on as many machines (we first wrote 180, which is for 1,016 separate cores), and its busiest cell had 1.05 times the mean cell's rows.
The workers were nearly idle for its last 20 s. Its count was not checked.

With twice the machines, the first 120 s and the last 35 would shrink little. So we expect about 400 s on 250 machines, and not 300.

## Layered SQL on 8 machines

**Question.** Does layered SQL scale out? With 500 queries at scale 96 on 8 machines of 8 cores, does a payment and query cost at most 1.3 times the CPU time that it does on one such machine at scale 12?
One computer has neither the memory for eight such executors nor a network between them, and several shortcuts of the vector operators apply only when all shards are in one process.

| 1a5e1956, 500 layered queries, no fault | One machine, embedded, scale 12 | 8 machines, scale 96 |
|---|--:|--:|
| The night; half of the results, s | 241; 141 | 549; 202 |
| CPU-seconds, with the gateway's | 1,670 | 18,015 |
| CPU time for a payment and query | 1 | **1.35** |
| Cores busy | 86% | 49% |
| Rows shuffled by blocks | 44 million | 1,878 million |
| Sent, GB | | 607 |
| Bounds at the cap | 6 | 47 |

No query failed or ran twice. DuckDB answered 33 of the cluster's queries, drawn at random, and all 33 match. The single machine's answers were not checked.

**It scales, a little worse than the 1.3 that we wanted, and it nearly filled the disks:** one worker had 159 MB of its 23 GB of scratch left. The last 23 queries took the last 125 s.
The queries that sent the most have a stage of 65 to 120 million rows. Its lookups in small tables are probes on one machine, and each was a round on the cluster.

## 300 machines of 1 core

**What could be had.** 67 core-hours were left. Starting 1,000 machines alone takes about 180, and starting 250 of 8 cores about 110. So neither can be had. 300 of one core can be held for about 12 minutes, start-up included.

**Question.** Does relaying carry 300 machines, with a million transfers each, through the triangle and 50 queries while one loses power? The 250 had a quarter of those rows each.
The passes have also been rewritten since, and have run only among a few local executors.

| 0a0aa3fd, 300 million transfers, 50 queries, `patience.seconds = 20` | |
|---|---|
| The night, with a power cut at 69 s | **101 s.** The append took 6, the layout 20, and the first result came after 54 |
| Answers | A part of 43 was compared exactly, and 7 were held against lower bounds. None was wrong, and no query failed or ran twice |
| The loss | Its shard was built again in 5.7 s |
| The plain triangle, alone | 31.7 s. It shuffled exactly its estimate, and its busiest cell had 1.03 times the mean. Its 249 cells left 50 machines idle |
| Executors busy | 24% |

**It carries them.** To save time, the nodes were not restarted after the load, so the JVMs were not new. None of the 50 queries was an unfiltered triangle.
The run says little about 1,000 machines: at this size a large message still goes straight to its receiver, and above 512 it is relayed.

## 8 machines with security, before the 32

**Questions.** No real machine has run with security, or the securities night. Does a worker of 8 cores and 32 GB hold 24 million trades through a night with a power cut, within its memory and scratch space?
And does [giving every reduction a part of the cores](../decisions/long-reductions.md) shorten the varied night's end and its waits for memory? Both need workers with their real share of the rows, and the second needs round trips and uneven hosts.
One computer has the memory for three or four such workers, which share their cores. Eight are the fewest of which a loss is a small part.

| Cold, secure, 192 million rows | Varied, `1bfc2d06` | Varied, `e9f2ee29` | Securities, `e9f2ee29` |
|---|--:|--:|--:|
| Queries | 2,000 | 2,000 | 200 |
| Fault | None | None, and nothing to append | A power cut at 181 s |
| The night, s | 238 | 257 | 322 |
| The append; the first layout, s | 17; 28 | 15; 25 | 27; 63 |
| The first result, s from the append's start | 79 | 85 | 139 |
| Executors busy | 51% | 47% | 40% |
| Executors' CPU time for a row and query, ns | 19 | 19 | 196 |
| The gateway's CPU time for a query, s | 0.31 | 0.32 | 1.57 |
| Spark's tasks for a query | 1.5 | 1.5 | 42 |
| The most that a query shuffled, over its estimate | 1.0 | 1.0 | 1.34 |

No query failed or ran twice. The first build was the second with the one changed class put back. The two varied nights have one digest of all rows, and their samples were not checked.
Of 30 whole securities answers, Spark's own joins finished 19 within their time, and all 19 are equal. We learnt later that such a night kept our vector operators above those joins; the recheck now turns them off.

**Security and the securities night hold:** no worker had under 4.6 GB of memory or 18 GB of scratch free, and the lost shards were back after 12 s. **But that night is 6.5 times too dear** for the 30 ns that a full night allows.
One chain query ran alone for the last 45 s, on under 5 cores. [The other question's answer](../decisions/long-reductions.md#it-gained-nothing-and-was-taken-out) is no.

The cold securities layout kept about 3 of 8 cores busy, while free memory fell by 22 GB in 30 s. In the same JVMs, 40 queries got their layout in about 32 s, with 4.5 cores busy. So we take half of its time for the first touch of the heap and for the compiler, but the two designs also differ.
The appends passed with every machine idle. The monitors now count one device, and saw 83 GB sent where the night counted 71.

## 32 machines with wide jobs and probes

**Questions.** Do wide jobs and probes behave as their model says? It says that a securities query's tasks, and the gateway's CPU time for it, grow little with the executors, and that a row and query cost the executors what they do on few machines.
Local executors share their cores and have no round trip, and their data must be magnified, which shows the routes but not the memory or the scratch space. Four times the eight machines above show a growth, if there is one.
And does a night over 768 million transfers go on, with right answers, when its active gateway loses power? That has been tried only on tiny data.

| `8f0fe050`, cold, secure, 768 million rows | Securities | Varied |
|---|--:|--:|
| Queries | 200 | 2,000 |
| Power cut | A worker, at 180 s | The active gateway, at 198 s |
| The night, s | 301 | 386 |
| The append; the first result, s from the append's start | 27; 117 | 19; 70 |
| Executors busy | 35% | 45% |
| Sent, GB | 279 | 259 |
| The most that a query shuffled, over its estimate | 1.29 | 1.03 |
| Answers | 32 whole ones equal DuckDB's | The digest of all rows is that of the checked run |

No query failed. DuckDB read the generated files on one more machine, and ran out of memory on one further query. The varied night ran 104 queries again after the takeover, and its own sample was not checked.

**Wide jobs do not yet behave as their model says.** The same 200 securities queries, each time with a worker's loss:

| For a query | 8 machines, `e9f2ee29` | 32 machines, `8f0fe050` | Allowed at full size |
|---|--:|--:|--:|
| Spark's tasks | 42 | 77 | 100 |
| The gateway's CPU time, s | 1.57 | 2.09 | 0.8 |
| The executors' CPU time for a row, ns | 196 | 160 | 30 |

The builds differ: only the second has shuffles in lanes, the tree, facts and probes. All figures include the cold start and the layout, which 200 queries spread thinly. Magnified local nights without a fault take 5 tasks a query,
and we do not know which of the 77 are grids', scans of files, or the loss's. At 250 machines there would be more, so **the securities night is not ready for the full size,** and its executors' CPU time alone would take 960 s there.
The chain query that had ended last on 8 machines did so again, 48 s after all others. It moves 3.3 billion rows outside its joins, and its bound is the cap, as are three others'.

**A takeover holds, and costs about a minute.** No result came for about 50 s. The standby led after 6 s, and its layout, of 20 s, stood 42 s after the cut. All covering queries and both triangles began again.
The same night took 326 s at `fe2dfc7f`, without security and with a worker's loss. So this run shows no gain for the varied night. The plain triangle took 35 s on 22 cells of 32 machines, against 24.5 then; we do not know why.

In both nights the workers were under half busy until the first result. Two of the varied night's moves of shards took 16 and 23 s.

The build had two wrong answers that were found meanwhile, in a left join's fact and in NULL beside an empty string as a key. Neither showed in the answers that were compared.

## 250 machines with security, lanes and the tree

**A first question, for 250 machines of 1 core.** Do security, lanes and the executors' tree hold among 250 executors, through a power cut? They have run among 32 at most, where the tree is shallow and nothing is relayed.
One computer has the memory for about 60. The full size can be had only once, and costs eight times as much to hold.

**The question for 250 machines of 8 cores.** How long does the varied night over 6 billion transfers take on 2,000 workers while a machine dies, and where does its time go?
No run has had both the rows of a full machine and the full number of machines, and every pass waits for the slowest of them.

**They hold.** At `9eabf64f` the small machines ran 200 queries over 60 million transfers in 226 s, with the digest of the earlier runs there, which took 227 s without security. The first result came after 99 s, and the loss was mended in 19.
[The full size](the-full-night.md) did not end in the time that we had.

## 40 small machines, with relayed broadcasts and the merge

**Questions.** Above 32 executors, shuffles and broadcasts go over the peer port by default. Does a securities night then give right answers through a power cut, and what does a query cost the gateway? Does the next day's night merge its layout on real machines, and give the same answers?
Only a few local executors have relayed, with a lowered threshold, and 40 are the fewest that do so unasked with room for a loss.

**At `d7d67b7b` the tables could not even be generated.** The kernel killed over 600 executors in five minutes. Each faulted its whole heap in as it started, 2.7 GB of the machine's 4, while the process that makes the class archive held 0.9 more, and never ended on the one busy core.
Neither had shown locally, where executors share a large machine. Turning the gateway's warm-up off changed nothing, since that setting does not govern the heap. Now 2 GiB are left untouched, and a machine under 7 GiB makes no archive.

| `5b140214`, 60 securities queries, 10 million trades, 40 workers | The first night | The next day's |
|---|--:|--:|
| Seconds; of which the store's changes | 101; 5 | 61; 17 |
| The layout: seconds waited, and million rows | 33; 49.5 | 0.1; 1.4 |
| The first result, s from the night's own start | 52 | 20 |
| Spark's tasks for a query | 19 | 12 |
| The gateway's CPU time for a query, s | 1.2 | 0.66 |
| Whole answers equal to DuckDB's | 30 of 30 | 30 of 30 |

**The relays hold and the merge works.** A worker lost power at 80 s of the first night, and no query failed or ran twice. The next day moved 2.8% of a whole layout's rows. The tables are too small to say what a query costs the gateway at full size, since few joins were wide.
In this build a bug kept a night from looking ahead while its layout was built, which may be part of the 20 s between that and the first result.

## 5 machines, before the second full night

**Questions.** Membership, fencing, checksums and the layout's room have all changed since real machines last ran a night. Does a secure cluster still format, load, restart and get through a night with a power cut, with right answers?
And how long does each step of the procedure take, above all the sample, which has never ended at full size? One computer has no power to cut, no copying of the build, and no machine with a worker's real share of memory and disk.
Five workers are the fewest that still have a machine to spare for each block's three copies after the loss.

**A second question.** Do two holders for each shard give the same digest of all rows through a power cut, with a worker's real share of the rows? They have run only among local executors.
And does a night start sooner if the cluster's warm-up has had a minute?

| `41d8a4f0`, cold, secure, 120 million transfers, 2,000 queries | |
|---|---|
| The night, with a power cut at 147 s | **203 s.** The append took 18, and the executors were 53% busy |
| Answers | A part of 1,112 was compared exactly, and 888 were held against lower bounds. None was wrong, and no query failed or ran twice |
| The most that a query shuffled, over its estimate | 1.49995 |
| Starting the machines; the first start of the nodes; generating; loading; the restart; the sample, s | 65; 41; 53; 32; 29; 50 |
| The check | 430 CPU-seconds, in 7.6 GB |

**It all holds.** The night began as soon as the cluster was whole, and the warm-up's first round ran until 46 s into it.
The sample now lists the results' files three times in place of four, and makes its two scans at once. It had taken over 90 s on 8 machines, but the two ways were not timed on one cluster.

**The second question has no answer.** At `40d4c792` the benchmark's own machine lost 3 of its 8 cores to its host, and a command that takes 2 s took 16. Our time limit ran out while the tables were being generated.
That machine had needed 23 s to unpack the build, against about 5, so the coordinators are now timed at that before a run begins.

**A third try answered it.** At `f879b64d`, 90 s after the restart, the night took **158 s** with a power cut at 119, and had the same digest of all rows. The append took 7 s, and the executors used 3,129 CPU seconds where they had used 4,302.
The spares were sent in 27 s. A second after the cut the queries went on: the new generation took 0.14 s, moved no row and kept all 49 covering queries. These were other machines, so the gain cannot be divided among the changes.

While the spares were sent, one machine's cores were half idle for ten seconds. A pass's large messages queued behind 64 MB of shards, so they now go first. That this was the cause is not shown.

**A last question, for 10 machines.** Does the build for the full night give that digest too, with executors that relay as 250 do (`directPeers = 4`)? Its passes have changed since, and spares have been relayed only among local executors.
It does. At `e0b0fe3b` the same 120 million transfers took 93 s, the spares were sent in 11, and the loss again moved no row.

## The second full night

**The question, for 250 machines of 8 cores.** Does the varied night over 6 billion transfers now end, with right answers, while a machine dies? How long does it take, and where does its time go?
Two holders and the cures of the start and the end all answer faults that only this size has shown.

[It ended in 367 s](the-second-full-night.md). The machines were held for 17 minutes: 4 to start them and copy the build, 4 to make and load the tables, 2 for the restart, 6 for the night and 1 for the sample.

## 1,000 machines of 1 core

**The question.** Do the triangle and 200 queries, some of them layered, end with right answers on 1,000 machines while ten lose power, and where does the time go?
The only try stalled. Above 512 executors even bulk data is relayed, and one computer has the memory for about 60. Nor can it show what 1,000 DataNodes, supervisors and executors ask of the coordinators.

**A question before it, for at most 16 machines.** Do the same steps run through on machines of 1 core and 4 GB, with layered queries and several power cuts? No such machine has run since the spares were built.

**No more than 500 machines could be had that day.** So the questions for 500 are: does the same night end with right answers when everything is relayed, as it is above 512 executors (`directPeers = 0`)?
And does it with default settings, under which Spark's shuffles still connect each pair of so many machines?

[The first took 246 s, and the second stalled](five-hundred-machines.md). The machines were held for 31 minutes: 7 to start them and copy the build, 4 to start the nodes and load, 6 for the first night and 14 for the second.

## What was not run

No night has run on 1,000 machines. At the first full night we should have allowed for a night of 800 s, and given the machines back at once when the first five minutes were lost.
