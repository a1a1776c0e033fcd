# A layout that is short of room

**The problem.** The standard unseen night wants a layout of 24.6 GB. With 44 GB of scratch space it got none of its main table, and [did not end](../bugs/layout-drops-the-main-table.md). Too little room should cost in proportion.

## What goes first

`LayoutTrimmer` leaves out the column or copy that frees most bytes for each query that it slows, until the rest fits. It then puts back what the last cut has made room for.
A table goes altogether only when it can lose nothing more and still serve a query. The scan that needs a missing column reads the files, and the query's other scans still read the layout.

| Option | Why not |
|---|---|
| Whole copies only, as before | Four reports that read long texts cost 36 ring hunts their table |
| Every column before any copy | Not built. A third copy can take a third of a table and serve fewer queries than a narrow column does |
| Fetch a survivor's missing columns from another copy or the files | Not built. All copies of a table have the same columns, and the reduction relies on that |

A missing copy and a missing column are taken to slow a query equally. That is a guess, and was not measured. A stored design has no counts for columns, so after a restart the standing layout
goes by their sizes alone. A night fits a trimmed layout anew if that would slow a quarter fewer of its queries, which is also how more room takes effect.

## Waves

Rows wait unpacked for their shards. The old budget took all of those off the room, although one copy of a table waits at a time and its shards take the rows' place. Now only the excess counts.
If that does not fit, each copy is built in up to 16 waves, each for a part of every member's shards. A wave of the first copy scans the table again. The shards are the same in any number of waves, so each building chooses its own.
With room there is one wave, and the steps are the same as before. The waiting rows are forecast at 8 bytes a value, which is too much for narrow numbers.

## No reserve for a night

A layout had to fit all but two executors ([why](../bugs/no-room-to-rebuild.md)), which on four machines halves the room. Now it has all the heaps and a third of the scratch space.
After a loss it is mended as before if it fits the others' heaps and nine tenths of their disks. Otherwise it is given up before a row moves, and the night fits a smaller one.

Survivors must come out the same when they are computed again, and a narrower layout cannot promise that. So a query that has its estimate ends with `WORKERS_LOST`, and the night runs it again.
Nobody would do that for a query outside a night. A batch that is no night therefore keeps the reserve, and a lone query passes over a layout that lacks it.
The price is that, where room is this short, analysts' own queries run unreduced. We rejected a reserve for the standing layout alone, since every night would then build the main table again.

Executors that share a disk are reckoned as if each took its part along when it died. So such a cluster may give up a layout that it could have mended.

## The rehearsal

The unseen night had a sixteenth of its size: 6 million consignments and 320 queries, on four local machines of two cores whose scratch space was one small tmpfs. Each row is one cold run on
8 cores of a machine that was overloaded about five times, so only the CPU times say much. In each, all queries completed, and the 100 sampled answers matched DuckDB's.

| Scratch space | Heaps | Left out | Wall, s | Executors' CPU, s | Most scratch used |
|---|---|---|--:|--:|--:|
| 25 GiB | 1,300 MiB | Nothing | 247 | 458 | 1,295 MiB |
| 2,500 MiB, which stands for 40 GB | 1,300 MiB | Nothing | 251 | 459 | 446 MiB |
| 1,000 MiB, and an executor killed at 40% | 1,000 MiB | A few columns. After the loss, one copy and one lesser table | 361 | 744 | 509 MiB |

The third run followed a `night --explain`, and repeated 20 queries. The old build was not run at this size.

**A wrong guess.** We expected the design for the whole night to agree with that for its first 256 queries. In the third run the night's own files had by then taken a fifth of the disk, so it chose other columns,
and spent 35 s on building the main table again. Now a night keeps the room that it first measured, and a table stays as it was cut unless another cut is far better. That change has a test, and was not rehearsed.

## What is left

- `night --explain` took 247 s in the third run. It plans the queries, and surveys those that would not be reduced, one after another.
- One to three queries were held as runaways in each run. The one that we read is a plain join of three tables. The six of the full-size night were not examined.
- Parts of a layout that are built while the one before still holds the heaps stay in files.

## At full size

The standard unseen night has 1,000 queries over 96 million rows. Four local machines of 8 cores and 16 GB of heap ran it on a quiet computer of 32 cores and 128 GiB.
Their scratch space was one tmpfs. Each run was cold, on a new cluster over a copy of a store that `5fadf869` had loaded, and the clock covers `hypercube night`. The two builds took turns.

| Build | Scratch space | Each run, s | Executors' CPU, s | Most scratch used, MiB |
|---|--:|---|---|---|
| `5fadf869` | 400 GiB | 344.2, 324.9, 325.6 | 8,870; 8,361; 8,268 | 29,967; 33,185; 27,539 |
| `d76636a4` | 40 GiB | 324.7, 316.9, 312.2 | 8,259; 8,028; 7,860 | 18,515; 18,211; 15,435 |

The ratio of the medians is 0.97, a difference that is smaller than the first build's range and so shows no gain. Every run completed all its queries, and 100 sampled answers matched DuckDB's.
The layout had all its 394 million rows each time, so trimming was not measured at this size. The old build was not run with 40 GiB. Seven or eight queries of each run were held as runaways, and were not examined.
Both builds were slower than an earlier single run of 257 s, for no known reason.
