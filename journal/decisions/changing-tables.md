# Changing tables

## The problem

Tried as a data engineer would, the store worked for one night and not for the second. The oldest day could be dropped only by exporting the
table and loading it again, which lost any append that landed in between. An analyst's view ended with its gateway.

## Who plans a statement

| Option | Verdict |
|---|---|
| Iceberg's `SparkTable` and its row-level operations | Not built. It commits to a table's own history, and our snapshots have none. Its reader and writer would bypass our checksums, our synced files, and the types that Iceberg lacks |
| Our own rewrite of the parsed statement into queries | Not built. `MERGE` alone has three kinds of clause, assignment casts and a cardinality check |
| Spark's group-based row-level operations over our scan and writer | Chosen. Spark finds the matching files with a runtime filter and plans the statement. We say what a file is (`FileRewrite`), and publish (`TableDraft`) |

Three traps were found by reading Spark's rules, before any test. The rewriting scan must not pass the statement's filter to Parquet, which would skip row groups
and so delete them. If the optimiser can tell that no row is left, it plans no scan at all, so "no scan" has to mean "all files" and not "none". And an
`UPDATE` with a subquery scans twice, so the first runtime filter is kept for both scans, and the rows written are counted against the rows read.

That count is not enough. With `WHERE id IN (... LIMIT 2)`, two copies of the subquery may choose two different pairs, and then two rows are doubled and two are lost. Giving up the
runtime filter would not help an `UPDATE`, and would make every `MERGE` from a deduplicated source rewrite its table. So a subquery that may choose is stored first (`StoredSubqueries`).
A correlated one cannot be stored, so `CorrelatedChoices` refuses it, even where its order happens to have no ties.

The test for that refusal found a worse fault. The fixes for Spark's own wrong answers had always skipped row-level writes, which the store did not have. So an `UPDATE` with
`EXISTS (... u.id = t.id + 9 LIMIT 1)` changed no row, although a query with that condition found three. The fixes now apply to statements too.

## Which version added a row

`--since` must not take a rewritten row for new.

| Option | Verdict |
|---|---|
| Iceberg's row lineage | It needs format 3, and counts an updated row as changed |
| A hidden column in each file | Old files lack it, every scan of it decodes values, and a filter on it needs statistics |
| Files are kept apart by version, which the snapshot records | Chosen. The column is a constant, and a filter on it skips files exactly. An old store's file has the version of the load whose folder it is in |

The first idea was to keep only the load's id, in the file's name, and look its number up in the manifests. A table that has not changed for a year would then cost a cold gateway
every manifest since. So the number is recorded, and a load that loses a race writes its three small metadata files again.

The price: no later compaction can merge the files of two versions without adding the column after all. That was wrong: [row groups can be kept apart](a-feed.md) in the same way.

## Races

Snapshot isolation lets a `DELETE` land on top of an append that it has not seen, and two `MERGE`s insert one key twice. So a statement is serialisable on its own table, and runs again if that has changed.
A long `DELETE` would starve behind frequent appends, so one that looks at a row at a time keeps its files and runs over only the new ones. Other tables are read as a query would read them,
or an analyst's `CREATE TABLE AS` over the transfers would never finish.

A rollback broke the collector's proof, which was that a new version consists of the latest one's files and its own. A pin on the old version is not enough: a frozen process's pin
can lapse while its right to publish is renewed. So the rollback writes the version's number into its draft folder, which is that right, and the collector reads those.

## Views and an analyst's tables

They are entries of the version, named `owner.table`. A view is a snapshot with no files and a text. So manifests keep their format, and nights, expiry, checksums and backups needed nothing new.
The cost is that an analyst's change takes a version number. Texts in the manifest itself were rejected: every manifest is kept for good, and 400 analysts' views would be in each.

The default schema was first called `default`. `spark.catalog.listTables("default")` then listed nothing, since Spark's catalog API takes any name that `spark_catalog` has for that catalog's. It is `public`.

## Backups

A backup has the store's layout, so `restore` is the same verified copy in the other direction. It goes only into an empty store: numbers and keys that were acknowledged
must never come to mean something else, and `rollback` serves within a store. The manifests are staged, and appear by one rename of their folder.
The gateway copies eight files at a time. A Spark job would be faster for a very large store, but a backup should also work with no workers.

## Text in CSV

CSV has no types, so only an apostrophe keeps `=1+1` or `007` as text in a spreadsheet, and it changes the value for a program. Printed CSV mostly goes to programs, so there only formulas get one.

## What it costs

Single runs in one embedded shell with three cores, on a busy machine: ten daily appends of a million orders, six columns, 72 MB.

| Statement | Seconds | Files removed, added |
|---|--:|---|
| Delete the oldest day; the whole command, of which about 2.9 s is the start | 5.5 | 3, 0 |
| Delete half a day | 2.5 | 2, 2 |
| Update one row by its id | 1.0 | 1, 3 |
| Delete 200 customers' orders, by a subquery, from every file | 8.4 | 29, 9 |
| Merge 20,000 rows into the newest day | 5.5 | 1, 2 |

The fourth shuffles and sorts every row, only to keep the versions apart. That is wasted where the join is a broadcast, but Spark asks for the distribution before it chooses the join.

Through a gateway with two cores, nine million rows took 12.5 s as CSV (500 MB) and 5.6 s as Parquet.

## What was checked

259 random statements over small tables with NULLs, subqueries and every kind of `MERGE` clause gave DuckDB's rows after each. That script was not kept.
The first `faults/run rolling` was abandoned: it had been started with only the first compiler, whose small code cache filled up. The same seed with the suite's JVM options kept every promise.
