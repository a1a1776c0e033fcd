# Where the documents promised less than the brief

A review of `0206446c` found 26 limits in the documents that weaken a promise. We judged each again at `174657d2`, by reading the documents, the journal, the tests and the code. No fault was run for this.
*Gone* means that the system was mended. *Open* names [known issues](../../README.md#known-issues). *No bug* gives the reason.

| | The limit at `0206446c` | Verdict |
|--:|---|---|
| 1 | The embedded store has one disk, and a disk's word that it has synced is trusted | No bug. One machine cannot survive the loss of its disk, and a program cannot tell that a disk lies |
| 2 | A second lost disk before the cluster is whole may lose data | No bug. The promise is for one machine |
| 3 | After a loss of power, two coordinators go on without the third | [Gone](../bugs/cold-start-forgets-loads.md). They wait, unless an operator accepts the loss |
| 4 | A load may be saved unacknowledged, and twice without a key | No bug. A reply can always be lost, so the outcome is reported as unknown, and a key settles it. [Twice](../decisions/requests-sent-twice.md) needs a client that has turned reattaching off and gives no key |
| 5 | A deposed NameNode of another HDFS can hide a load | [Gone](../bugs/foreign-hdfs-deposed-namenode.md) for a user who may write. Open: `read-only-user-at-deposed-namenode`. See below for routers |
| 6 | The audit log is not synced, and the backup steps omit users and results | Gone. The log [is synced](../bugs/audit-log-not-synced.md), though to one disk, and [the steps](../../docs/operating/store.md#users-and-results) cover both. The command `backup` still copies neither |
| 7 | Damage to an input's footer or unchecked page, or to an old file without a `.crc`, may go unseen | No fix is possible. Nothing records what those bytes were. What contradicts itself is refused, in [footers](../bugs/input-footer-miscounts-rows.md), [pages](../bugs/parquet-page-header.md) and [old files](../bugs/lost-checksum-files.md) |
| 8 | After a restore, the numbers of later versions are used again | No bug. A backup cannot know what came after it. A night records its load's id, and refuses results of another |
| 9 | A `WITH` that is read twice may choose anew, floating sums differ, and `randomSplit` overlaps | The first two are Spark's meaning of such a query, and [changing it gave wrong answers](../decisions/meeting-spark.md#drawing-the-line). The third is [mostly gone](../bugs/rdd-random-split-overlaps.md). Open: `random-split-overlaps` |
| 10 | Only the wrong answers of Spark's that we met are mended, on one's own Spark optionally | Gone for [a pandas total](../bugs/rollup-totals.md), which now fails, and [cut characters](../bugs/cut-characters.md). `RuntimeExtension` includes the fixes. Open: `wide-decimal-still-rounded`, `fraction-takes-keys-type`, `two-overwrites-keep-both`, and two cases below |
| 11 | A client gets rows before it knows that they are complete, and a result may appear after a failure | No bug. Only a stream's end marks it complete, and a result that appears is whole |
| 12 | A printed table has only 1,000 rows | No bug. It is a preview, and CSV and JSON print every row or fail |
| 13 | A client without pings may wait for ever | Open: `stock-client-waits-for-ever`, `cramped-query-had-no-reply` |
| 14 | A layout and filters move before the estimate, and later rows have another figure | [No bug](../decisions/rows-outside-the-estimate.md). Each has a figure that is told first |
| 15 | The estimate may have a reserve, or be 10^15 | The reserve is what lets a query outlive a loss within 1.5 times. [Bounds are tighter](../decisions/degree-bounds.md). Open: `bound-ignores-ranges`, `unknown-input-has-no-bound` |
| 16 | Spark's own shuffles are counted once | [Gone](../decisions/repeated-fetches.md). Counting still needs adaptive execution, which is on by default |
| 17 | A reread RDD, a pivot, a Cartesian product and a large `LIMIT` move uncounted rows | Gone for [a pivot and a `LIMIT`](../decisions/repeated-fetches.md), and for [most readers of an RDD](../bugs/rereading-outgrows-estimate.md). Open: `rereading-outgrows-estimate` |
| 18 | No estimate without a join or with `--pairwise`, and a new one for each statement or run | No bug. The promise is for a run of a join that we plan, and night.json lists every run |
| 19 | A Spark Connect client has the estimate first only if it asks | No bug. `explain` and `announce` give it first, and the command line always asks |
| 20 | Losing a gateway fails its queries | No bug. The failure is reported, the command line starts again, and [a night is taken over](../decisions/night-without-a-client.md) |
| 21 | A query fails if losses pass its budget, both copies of its rows go, or its layout goes three times | Gone for [stored rows](../bugs/stage-not-computed-again.md) and [the third loss](../bugs/third-loss-of-a-layout.md). Beyond the budget, or with rows that come out differently, going on would break the fourth or the second promise |
| 22 | One lost worker, one bad disk or another's query can fail a query | Gone for [a small split](../bugs/one-large-split.md), [a bad disk](../decisions/recovery-by-shard.md#a-failing-disk), and [large groups and plans](../decisions/bounding-groups-and-plans.md). Open: `early-block-exhausted`, `unused-slot-exhausts-budget`, `changing-rdd-read-again`, `long-show-crashes-gateway` |
| 23 | A pause of over 300 s may cost a query its version | No bug. It takes an `expire` of that version meanwhile, and the query fails. A hold that never lapsed would let a dead process block expiry |
| 24 | A slow machine is waited for, a task may wait twelve hours, and spills may fill the disks | A delay or a reported failure is no bug. [A large cell gets help](../decisions/recovery-by-shard.md#a-large-cell-on-a-slow-machine). Its begun slices [now go to others](../decisions/slow-machines.md) |
| 25 | Neither the full size, 1,000 machines nor the deadline is claimed | [Six billion transfers have been run](../measurements/the-ladder.md). Open: `no-query-on-1000-machines`, `deadline-not-shown` |
| 26 | The single round is for each block, and a night adds passes before it | No bug. The brief's cyclic and chain joins are one block each, and `--no-reduce` leaves the passes out |

The steps of row 6 were followed once on a secure local cluster, whose store was emptied in between. An analyst's token, limit and result came back, and so did the table.
The form for a cluster without security was not run.

## Limits that are bugs

The documents or the journal admitted these at `174657d2`, and the known issues did not have them. No failed attempt at a fix is recorded for any. Only the first was reproduced for this review.
Since then, the static partition has been [mended](../bugs/failed-overwrite-loses-partition.md), and erasure-coded files have proved to be [synced](erasure-coded-files.md). [Routers](../bugs/router-hides-failover.md) have an entry, and the others' entries name their known issues.

| Limit | Admitted in |
|---|---|
| A CSV file of lower-case text without a header loses its first row | [Its entry](../bugs/csv-first-rows-lost.md). Refusing all such files was weighed, and not tried |
| A resumed night keeps the results of a registered UDF, or of another catalog's view, that has changed | [Its entry](../bugs/night-keeps-results-of-other-definitions.md) |
| A night pins a site's table once for each of its names, so it may read two states | [Your own Spark](../../docs/reference/foreign-tables.md#what-a-night-reads) |
| A pandas aggregate without keys in a correlated subquery gives NULL over no rows | [Its entry](../bugs/rollup-totals.md) |
| A crash while a `df.write` publishes leaves a part of its result, and an overwrite of a static partition deletes first | [Its entry](../bugs/stopped-overwrite-loses-result.md) |
| On another HDFS, an erasure-coded file is not synced, and behind routers a deposed NameNode must be fenced | [The guarantees](../../docs/reference/guarantees.md#1-an-acknowledged-load-survives-any-single-machines-crash) |
| One analyst can use up the room that all analysts share | [Its entry](../bugs/analyst-fills-store.md) |

## Former bugs whose end no other entry records

| Bug | Now |
|---|---|
| A weak key beside a key from two tables took hours | Such a key begins a new block. `BoundedWorkTest.suchAKeyIsUsedBesideAWeakOne` has lost its mark |
| A forged answer between gateways could move executors | [One gateway has all executors](../decisions/one-active-gateway.md), so that question is no longer asked |
