# A feed that runs for ever

A table that is appended to every few minutes met four limits: its metadata grew with the square of the appends, its small files could not be merged,
a statement beside it was refused, and one late row made `--since` many times slower.

All figures are single runs of the embedded store on three cores of a machine whose load was above 40. Trust the counts more than the times. Nothing here was timed on HDFS.

## Lists of files

Each snapshot listed every file, in an Avro manifest and again in two JSON properties, for the checksums and the versions.

| Option | Verdict |
|---|---|
| A chain of differences between snapshots | Not built. Expiry would have to know about ancestors, and Iceberg's readers could not open it |
| Iceberg's own append, which adds a manifest each time and merges by size | Not built. The properties would still be whole in each snapshot |
| Checksums in an entry's `key_metadata` | Not built. The field means that a file is encrypted |
| A JSON file beside each manifest | Not built. It is one more synced write, and an earlier build's collector would delete it |
| Shared manifests with the details in their Avro headers, merged as a binary counter carries | Chosen |

A list is shared just as a data file is, so the collector's proof and the backups did not change. The seal covers the lists, and they cover the data files.
A list is reused only if it equals that run of the new snapshot's files, if it is still sound on the disk, and if its paths are this store's.
Old snapshots are not migrated. The next change of a table writes it in the new form.

| 500 appends of 1,000 rows | Before | After |
|---|--:|--:|
| Metadata after 100, 300 and 500, MB | 3.1, 19.3, 48.7 | 1.6, 4.8, 8.0 |
| Median append of the last hundred, ms | 132 | 102 |

The schema moved to another property on purpose. An earlier build would otherwise read the rows, take each file's version from its folder, and store that mistake with its next append. Now it fails, though with an obscure message.

## Compaction

| How a merged file keeps its rows' versions | Verdict |
|---|---|
| A column in the file | Not built. It needs a reserved name and two kinds of reader, and a file's bounds would no longer separate old rows from new ones |
| Runs of row numbers | Not built. Every batch would have to be translated |
| Each version has its own row groups, and the list records their number, rows and bounds | Chosen. `_version` stays a constant, and scans skip just what they skipped before |

The price is that tiny appends stay tiny row groups, and a scan that reads `_version` opens the file once for each. So a file has at most 128 versions.
Parquet's writer cannot be told to end a row group, so we call two private methods, and check each boundary in the footer afterwards.

A compaction never runs again for a rival's rows. Files are immutable, so each group is swapped for its copy if all of the group is still there, and is otherwise left.

`./hypercube compact` merged 100 files with 8 million transfers into 2 in 25 CPU seconds, with the start of its JVM, and the rows had the same digest afterwards.

## Statements beside a feed

A statement failed whenever its run took longer than the feed's period, ten times over.

| Option | Verdict |
|---|---|
| Order the statement before the appends that overtook it, as Delta Lake's default isolation does | Not built. Versions would no longer be the serial order: a `DELETE` would leave matching rows in its own version, and a `MERGE` could insert a key twice |
| More runs | It cannot help a `MERGE`, which runs again whole |
| The loser takes a turn, and other writers of that table queue | Chosen |

The turn is only advice. The rename of the manifest still decides, so no fault of the queue can lose a row. Those who wait take tickets too, or a stream of statements could starve the feed.
The price is that one append waits for the statement's second run.

## A late row

I guessed that the cause was the lost range of times, which had gained 0.43 against 0.25 [when it was added](since.md). That is the smaller part. Where time separates old rows from new ones, it replaces the test of `_version`.
One late row brings the test back, no layout had that column, and so each hop of each branch read the files.

| 30 varied queries with `SINCE VERSION`, one at a time, over a plain night's layout of 8 million transfers | Seconds | CPU seconds off the driver's thread |
|---|--:|--:|
| Before, no late row | 8.6, 4.4 | 4.1, 2.2 |
| Before, one late row | 140.5 | 277.7 |
| With `_version` in every layout, no late row | 14.0, 7.2, 5.7 | 4.5, 2.7, 2.5 |
| The same, one late row | 20.1, 13.6, 10.9 | 7.2, 3.7, 5.7 |
| And with the old rows' latest time kept as a bound | 17.7, 12.1, 9.4 | 6.7, 4.9, 4.2 |

The figures in a cell are successive rounds in one JVM. The last row's two lines of code gained nothing beyond the noise, and were not kept. The remaining factor of two is mostly the driver's planning of one block for each hop.

Laying the column out only once a table has late rows would spare other sites its cost, but the first late row would then rebuild the table. That cost was too small to see here: the layout with five queries took
12.1 CPU seconds before, and 13.0 and 12.1 after, in builds that differ in more than this. Two cold nights of one build, without and with the column, waited 5.5 and 5.8 s for their layouts.

## The history

Manifests are never deleted, since a taken name is what stops a load that has slept. Each append listed them all three times, and a new process read them all to look up its key. This was found by reading, and its gain was not timed by itself.

- `attempts/N` is written before N may be published, so a process that has listed once asks only for the versions up to the highest attempt. The first try failed on HDFS, where two loads that create one file break each other's close.
- `keys/N` has the hashes of a thousand keys, and the id of the last load vouches for them.
- Deleting old manifests was not built. It needs another fence, and backups and restores rely on them. So three tiny files stay for each version, and a new process and `expire` still list them.

## 100 days

2,400 keyed appends of 2,000 rows. After every 24 came a `DELETE` of what was over 30 days old, a `compact` and an `expire` that kept 48 versions. No layout or night was part of it.

| Day | Median append, ms | Metadata, MB | Data files | Files of the history | Heap, MB | `compact`, `expire`, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 10 | 133 | 1.1 | 53 | 734 | 83 | 256, 229 |
| 40 | 115 | 2.1 | 64 | 3,076 | 121 | 309, 353 |
| 70 | 149 | 2.2 | 64 | 5,416 | 122 | 353, 314 |
| 100 | 122 | 2.2 | 64 | 7,758 | 123 | 276, 356 |

Every tenth day the table had each of its rows once, and one version for each hour.
