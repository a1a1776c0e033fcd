# The check of the last fixes after the audit

Testers who wrote none of the fixes held the clients' records against [the list of promises](../../faults/PROMISES.md), whose last column has what they saw for each row.
Under 194 faults at `08a5b9e9`, no load was lost, and no result was wrong or partial. **One fault made queries hang, a greedy query harmed two others, and one good load was called corrupt.**
Every daemon was a process of its own. Up to four clusters ran side by side, on a computer with up to six times as much work as cores.

| Commit | Run | Seed | Faults | Loads acknowledged | Results compared |
|---|---|--:|---|--:|--:|
| `08a5b9e9` | `strike --secure`, on five machines | 81001 | 40 of 21 kinds | 87 | 757 |
| `08a5b9e9` | `strike`, with ten quick kinds. **It failed** | 81002 | 29 | 105 | 546 |
| `08a5b9e9` | `layered`, on five machines | 81003 | 5 | 9 | 344 |
| `08a5b9e9` | `layouts` | 81004 | 3 | 4 | 415 |
| `08a5b9e9` | `stored` | 81005 | 9 | 9 | 358 |
| `08a5b9e9` | `damaged` | 81006 | 5 | 8 | 278 |
| `08a5b9e9` | Awkward, wide and random queries, shells, backups, and nights to URLs, two of them resumed | 81007 | 8, among them a gateway cut off for 130 s from the cluster and another 130 s from its clients, and failovers in a download and an upload | 65 | 439 |
| `08a5b9e9` | `cold`, after an old disk | 81008 | 1 | 7 | 72 |
| `08a5b9e9` | Loads beside `expire` | 81009 | 3 | 55 | 141 |
| `08a5b9e9` | `unruly`, with all nine queries. **It failed** | 81012 | 2 | 24 | 99 |
| `08a5b9e9` | `strike`, with five quick kinds | 81014 | 55 | 111 | 842 |
| `08a5b9e9` | `strike`, with four quick kinds | 81015 | 33 | 66 | 585 |
| `08a5b9e9` | `cold`, with a disk that is old when the power returns | 81016 | 1 | 5 | 46 |
| `08a5b9e9` | **All of these** | | **194 of 38 kinds** | **555** | **4,922** |
| `ac59d461` | `layered` | 80001 | 3 | 7 | 236 |
| `ac59d461` | `unruly`, without the greedy group | 80002 | 2 | 31 | 144 |
| `ac59d461` | The clients of 81007, with damaged scratch files, and with no worker for 80 s | 80004 | 4 | 21 | 193 |
| `ac59d461` | A tester's own queries beside layered nights, with lost executors and damaged scratch files | 80005 | 7 | 7 | 241 |
| `f745bf88` | Loads beside `expire` | 80006 | 4 | 53 | 146 |
| `ac59d461` | `unruly`, with the greedy group, which **failed**, and without it | 41 | 6 | 100 | 485 |
| `ac59d461` | The operator's tools, and three upgrades | | 16 kills and freezes, and 94 damaged copies | 422 | 88 |

But for the last two rows, a cluster had four machines unless the table says five, and a first load of 50,000 or 100,000 transfers. The three strikes with quick kinds supplied 117 of the 194 faults, and 66 of the 194 are one killed or frozen executor.
Four more runs passed at `08a5b9e9`, and are not in the totals: `ledger` (81010, 11 cases), `cancellation` (81011, 16), `cancellation --reduced` (81013, 4) and `succession` (81017, 2).

The records with seeds from 80001 up also went through a second checker, which shares only the queries' texts with the harness. Their failures were read, grouped by fault and message: 213 of them at `08a5b9e9`.
But for those below, each had lost its gateway or its client, or found no gateway. Of the results at `08a5b9e9`, 1,328 were a night's copies of others. No failed run was repeated.
In 81015 the second checker found no fault for 12 runs of a night. Their client had been killed, and their length was lost with it.
The harness has no outlines for the queries of 80005, so its check of blocks failed there and says nothing.

## What was broken at `08a5b9e9`

- **A hang, in 81002.** One killed ZooKeeper changed the master while a gateway was releasing executors, and [those were stranded](../bugs/lost-release-strands-executors.md). Three queries had no reply, and a query and a load got no worker.
  After five minutes the tester killed the two executors by hand, so that the run could read its versions. A script then forced the hang with one killed master.
  At `66b63b91`, which mends it, that script passed twice. **No recorded run has that fix, or any other after `08a5b9e9`.**
- **A greedy group, in 81012,** filled heaps and cost at least four executors. One query beside it shuffled 1.37 times its estimate, and another failed with `SLACK_EXHAUSTED` when an executor was then frozen. This is the known issue `filled-heap-costs-executors`.
- **A good load was called corrupt,** once in 12 tries of a script that nearly fills the leading NameNode's disk and cuts it off from the other. It failed with `CORRUPT_FILE`, since its upload "does not exist", and published nothing.
  Probably an executor still asked the deposed NameNode. It did not happen again, and is the known issue `deposed-namenode-hides-a-file`.

## What was broken before the last fixes

- **Wrong answers:** a query read [an older version than one that had been acknowledged](../bugs/deposed-namenode-in-safe-mode.md), in 2 of 5 tries with a nearly full disk and a cut link.
  On a user's own Spark, [a join mixed two readings of an RDD](../bugs/two-readings-of-an-rdd.md).
- **The first fix of the older version** made a full disk fail queries, in 2 of 10 tries. After the second, none of 1,552 queries failed under ten full disks. At `08a5b9e9`, no version was stale in 12 tries.
- **The cluster** was [whole too soon](../bugs/whole-before-retired-storage-is-missed.md), [forgot a half-written copy](../bugs/failover-forgets-a-copy.md), [replaced a frozen NameNode late](../bugs/frozen-namenode-replaced-late.md), and [could restart on its old build](../bugs/upgrade-keeps-old-build.md).
- **Clients:** [a slow one lost its query](../bugs/slow-client-loses-its-query.md), and [a refused act took effect](../bugs/refused-act-takes-effect.md).
- **Still open:** the known issues `bad-disk-keeps-its-work` and `limit-moves-uncounted-rows`.

Of these fixes, the recorded runs were aimed at none, and only those of the older version have had their scripts run again as part of this check.

## Leads that nobody has followed

- One recovery took 147 s, after a gateway was killed. The cluster was whole after 40 s, and its other gateway, newly started on a busy computer, answered slowly.
- A copy whose `.meta` file had been deleted counted as good until its DataNode restarted.
- A night that `167f65e` had begun refused its earlier results after the upgrade, as those of another text.
- The status blames missing reports of blocks for a safe mode that a full disk has caused.

## What was not exercised

P59 was not exercised at all. P44, and P51 to P54, were seen only at `ac59d461`, and the last four without lost machines. Nothing tried a link with delay, a query that crashes a gateway, the refusals of P50, the removal of a worker,
the deletion of what a crashed load wrote, a loss of power under a client's own disk, or a gateway that cannot read the users. All machines were on one computer, and the data was small.
