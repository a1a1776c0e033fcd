# A standing layout, and seeks

## The problem

Every append, `DELETE` and failover discarded the whole layout, and only a night built one. At full size 149 s passed before the first result.
By day, the daily `DELETE` made a one-account ring ten times slower until the next night, and `WHERE src = X` always scanned the files.

## What each step gains

Three local machines with 2 cores and 2 GiB for each executor, all on 4 cores of a computer at a load of about 70. The reference tables with 8 million transfers, and a night of 6 rings that also join accounts and devices.
Times on such a computer are rough. Rows are exact, and CPU time is the executors'.

| Step, by itself | Without | With |
|---|--:|--:|
| Following: the night's `layout_seconds` after all tables were replaced and `lay_out` had answered | 11.1, in cold JVMs | 0.45, 0.41 |
| Keeping unchanged tables: rows moved after the accounts were replaced | 17,600,000 | 400,000 |
| The same, in CPU seconds from the load's end | 9.8, 9.5 | 0.8, 0.2 |
| Seeks: CPU seconds for `SELECT * FROM transfers WHERE src = X`, as the mean of 30 accounts, in turn | 1.95, 1.35, 1.19 | 0.057, 0.058, 0.060 |
| The same, seconds for all 30 in one shell, with its start of about 3 s | 29, 22, 25 | 7.2, 8.1, 10.5 |

All are of one build. "Without" is the first night, a change of all the tables, and `spark.hypercube.reduce=false`. The lookups gave the same rows both ways.
Following saves no work: it moves the work before the night. A night that starts the moment a large table has changed still waits for most of that table's building.
A rebuild of the accounts may have begun before the load's command had ended, so that figure is a floor. Nothing was measured at a larger size, or beside 400 sessions.

## The choices

**A new layout for each version, or one that changes.** Changing a table inside a layout would have kept verdicts on the other tables. But covering queries and facts span tables, queries of the old version
are still running, and every cache would need its own invalidation. So each version gets a new `ClusterLayout`, and only packed arrays pass to it. Its shards are new objects, since verdicts go by a shard's identity,
and predicates are numbered through all layouts. The storage's parts were one for each shard, and are now one for each shard of each table.

A table can be kept only if the number of shards, the heavy keys and the owners stay. A fresh design would change the first two with almost any growth, so the earlier ones are kept
while the best number is within a quarter above or a half below, and no new key is heavy.

**The earlier layout is let go as soon as the new members hold its tables,** before they scan. If it were held to the end and both did not fit the heap, the new one would go to files for good.

**A merge** came later, as a second kind of `CarriedTable` ([merging shards](merging-shards.md)).

**Asking the store twice a second,** and not a hook in each statement, also sees other processes' loads, and needs no special case for a takeover.

**Pacing.** Our first rule took in small appends once after each night. But a night of `--since` may follow every append of a feed, which would have rebuilt the table each time. Such a night now postpones that.
An append of no rows counted as a change, since it makes a new snapshot that had not grown. It now counts as a small append.

**Threads.** The layout's pool serves whoever has had least time, but never takes a thread away, and a split or a shard holds one for seconds. So a building in the background has a pool of its own, and the system shares the cores.
We did not measure what it costs queries. It does not begin beside an operator's night.

**What `layout_rows` counts.** Had it counted only the last rebuild, a day that ends by replacing the accounts would have reported 2% of what was moved. Had it counted every rebuild, one query's report would have passed the
layout's estimate. It counts each table's present copies once, in the first night that uses them.

**A night that the stored design serves leaves it alone.** Otherwise a night that is resumed for its last three queries would shrink the design to theirs. The price is that a copy which nobody uses any more stays until a night needs something new, or the file is deleted.

**A seek is a scan in the first pass.** Left to the planner of passes, an atom is scanned in the copy of whichever link leads, which for a ring is the wrong one half of the time. Once its rows are known, transfers take them wherever they are needed.
The first loan of memory would have been a whole bitmap for that scan, so it is guessed from the number of keys.

**A lookup is read where it lies.** Gathering would move rows for a query whose estimate is 0. One task runs on the shard's owner.

**Only a user's statement seeks.** The engine plans plain scans with filters for its grids, counts and layouts, and those must not be reduced in their turn. `PlanInternals.isPlanningAPart` tells them apart.

## Not done

- The one pass of a lookup goes to every executor, although only one reads a shard.
- A lookup that needs a column which the night did not reads the files.
