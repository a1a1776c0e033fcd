# What is new since a version

A site wants its hunts again after every load, and only the tuples that the load has made. Running the night twice and subtracting costs two
nights, needs the old version to be kept, and is wrong once old rows have been deleted.

Figures are CPU seconds on three cores of a busy machine, with the embedded store: 24 million transfers, of which the last day's 266,911 were
appended, and the first 30 or 60 queries of `bench/varied.py` (seed 1), one at a time and without covering queries. "Executors" is the time
of the task and layout threads, and "driver" that of the others. Timed runs were compared only by their numbers of rows; the answers
themselves are held against DuckDB by `SinceFuzzTest`.

## Where the request lives

| Option | Why not |
|---|---|
| A session setting that a rule reads | The engine plans parts of a query again in the same session, and so do loads. Each would have to be told apart |
| A hint | A night on a secure gateway disables hints, which would silently give the whole answer |
| An argument of each procedure | Six procedures, and every place that knows a query by its text: a night's results, the quarantine, the audit log |
| **A part of the text**: `SINCE VERSION 7`, or the function `since` | |

It is expanded at the end of analysis, so `check` refuses an unclear query, and the digest of equal queries covers it with no change.

## The rewrite

One block with `greatest(a._version, b._version, ...) > V` is right, but no atom has a filter, so it costs what the whole query does. We did not
time it. Instead there is one branch for each atom, in which that atom is new and those on one side of it are old.

| Step | Executors' time over the full queries', warm |
|---|--:|
| A branch for each atom | 0.43 (21 queries, one run) |
| With the new rows' range of times, and without the branches that it contradicts | 0.25 (30 queries, one run) |
| With that range in place of the test of `_version`, where they say the same | 0.28, 0.28, 0.28 (60 queries: 12.2, 12.5, 12.2 s against 44.3, 44.7, 43.7) |

The rows have different queries, so they do not say what the last step gains. A profile had put a fifth of the time in the scans for those two
filters. Its other gain is that a layout without a column of versions serves.

Which side is old matters. With the *earlier* hops old, every branch of a ring has tuples. With the *later* hops old, all branches but one
ask for an old hop after a new one, and are empty if rows arrive in order of time. Left to find that out, the reducer spent about as much
on an empty branch as on the real one.

**The aim of a fifth is missed.** I had guessed that a ninetieth of the rows would cost not much more than a ninetieth. But 266,911 rows have about a fifth of the
1.2 million accounts as payers, and a semi-join looks at all rows of a key that it reaches. And many hunts are selective already:

| Kind of hunt | Queries | Full | Since |
|---|--:|--:|--:|
| Anywhere | 11 | 24.1 | 4.1 |
| Large amounts | 13 | 11.0 | 3.3 |
| From offshore accounts | 5 | 2.7 | 0.5 |
| Ending in the last days | 9 | 4.1 | 3.4 |
| From a watchlist | 22 | 1.9 | 1.0 |

The driver takes more, 8.1 to 8.7 s against 6.0 to 7.7, because all branches are analysed and optimised before the empty ones are dropped.

## Taking in an append

| Option | |
|---|---|
| Build the layout again | 22 to 27 s, whatever the size of the append |
| Merge the new rows into each shard | Not built. It saves the scan and the network, but every row is still sorted and packed, every twin's position changes, and the old version's queries need the old shards |
| **Lay the appended rows out as one more table, and read the union** | 1.4 s, with the first query |

No shard changes, so older queries and their cached verdicts are untouched, and recovery is that of a temporary table. The store proves that a table has only
grown, by a digest of the files up to the laid-out version. After a delete or an update the layout is built again.

The union has a price. Written by hand, for 24 queries, it took 5.9 and 6.4 s against 4.9 and 4.6. As built, the 60 queries took 13.4 and 12.3 s against 12.2 to 12.5,
and the driver 11.7 and 11.2 against 8.1 to 8.7. Such queries also get no covering query. At about 0.06 s a query in all, building again is
cheaper in CPU time beyond some 400 queries at this size. So an ordinary night still builds its own layout. A night of `--since` never does, since on a cluster it
would wait for the building with most cores idle. That was not timed.

## Fuzzing

No run found a wrong answer. Before appends were taken in, 5,000 inner joins over appends equalled DuckDB's `EXCEPT ALL`; 3,348 had new tuples and 2,876 were
reduced. Afterwards came 2,112 runs of mixed queries, each asked after three loads: half after deletes and updates, and 429 over a layout with appended rows.
Then 1,485 more runs of inner joins followed. `MERGE` and rollbacks are not among the histories.

## Following one account

`rings(through => X)` is one block for each length and each place of X, since a ring starts at its earliest hop wherever X is. One block that starts at X
would have to allow the times to fall once, and the reducer could then use no bound on them. `paths` is one block for each length.

With the layout built, on the same three cores, in two warm runs each:

| From or through one account | An ordinary account | A busy one |
|---|--:|--:|
| Paths of 1 to 5 hops, within 30 days, tolerance 0.5 | 0.49, 0.42 s | 0.58, 0.49 s |
| Paths of 1 to 5 hops, within 14 days | 0.58, 0.50 s (2,318 rows) | 0.86, 1.13 s (55,465 rows) |
| Paths of 1 to 5 hops to it, within 7 days | 0.47, 0.40 s | 0.54, 0.54 s |
| Rings of 3 to 5, within 30 days | 0.93, 0.86 s | 1.32, 1.37 s |

These are elapsed times. The first run after the layout was built took up to 1.9 s.

## Drawing

Cytoscape.js comes as a WebJar, has no dependencies, and draws labels on a canvas, where text cannot become markup. The tests therefore count a
screenshot's pixels. The rows to draw travel in the result's report, which a resumed night and a copied result already read, so the client needs no Parquet reader.
They are kept out of the gateway's own record of the query, which its web page shows. A force layout over all accounts was not tried: each connected
group is laid out by itself. The first version put a group's accounts on a circle in no particular order, and its arrows crossed.

## Updates and reloads

The versions of rows say nothing of [a tuple that an update makes, or that a reload keeps](../bugs/since-repeats-or-misses.md). Only the last option was built, and none was timed.

| Option | Why not |
|---|---|
| An update gives its rows a new `_version` | A change of a memo, or of a risk from 85 to 86, would repeat every old ring of that account |
| A load keeps the versions of the rows that it saves again | Every reload would join two tables, and one column that changes daily would still make all rows new |
| The whole result `EXCEPT ALL` that of V | A row that retention has deleted would cancel an appended one with the same selected values. It also reads the largest table in two versions |
| Compare after any update of a table | A nightly update of `last_seen` would cost every hunt two whole queries, and repeat those that show it |
| **The tuples with an added row, and the other tuples `EXCEPT ALL` those of V, if a tested column was updated or the table replaced** | |

Only the changed tables are read as of V. The others give their old rows, which the layout has. The choice is made during analysis, so a relation carries what the plan relies on, and binding it to a version in which that no longer holds fails.

Rows have no identity, and we first compared tuples by their selected values. A tester showed that this drops a reloaded table's new transfer if its payer had another in V, and repeats every alert that shows an updated column.
So each tuple now carries a digest of its rows: of all columns of a reloaded table, and of those that no update has touched. The price is that a reloaded row with any changed value is new, as it was before.
 A `DELETE` and a rollback still make nothing new: retention would otherwise turn old payments into "first" ones, and a rollback brings back what has been reported.

The untouched columns need not be a key. If a statement assigns to `id` as well, one account that falls below a threshold cancels a like one that rises above it. By the values alone, that cannot be told from one account whose shown column has changed, so it would take a stored number for each row. It is the known issue `since-confuses-updated-rows`.
The usual `MERGE` sets its key to the value that its `ON` has just found equal, so that counts as no assignment.
