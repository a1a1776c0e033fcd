# Looking for wrong answers in facts, seeks and the standing layout

Someone who wrote none of them read the code, and then compared queries with Spark's own joins (`spark.hypercube.enabled=false`) over an embedded store, with tables of 6,000 to 30,000 rows.

## What broke

**A lookup inside a lookup named the wrong table's column.** `FactFolding` turns a small table's own filters into tests that pick a row's partner, and puts a `PartnerColumn` for each of its columns.
Such a filter may hold a further lookup, as after `JOIN periods p ... LEFT JOIN zones z ON z.zone = p.zone AND z.live = 1 WHERE coalesce(z.risk, 1) = 1`. A `PartnerColumn` belongs to the nearest lookup,
so `p.zone` became the column of `zones` with the same number. The query gave no row, where 1,214 were right.

Reading found it. The first 25 queries aimed at it were all right, since three other things must hold: the first table has several rows for a key, the second lookup also fixes a column to a constant, and the mistaken test
finds at most one row. Otherwise the test is left out or the fact fails. Such conditions no longer pick partners (`FactsTest`).

**A NULL and an empty string were one key.** The layered fuzzer lost a row of 40 at seed 7320000, on three executors. The fault was old, and had nothing to do with the layout.
`WordColumn` said that a null's word is 0, but `TileBlockReader` gives a null string the offset at which the one before has ended, as it does an empty one. `KeyChanges` and `RowSorter` read no value where two words are equal and not 0.
So where the two were neighbours in a shuffled block, as they are after a partial limit on a rank, a window merged their partitions.

We made those two readers test the length, as `KeyTable` already did (`NullsBesideEmptyStringsTest`). Making every producer write 0 would change offsets that others may count on, and was not tried.
We searched `core` for other comparisons of words by a pattern only.

Two wrong guesses cost time. We took it for a further key, since the query has composite keys with NULLs. And six simpler queries were all right, because outside a batch `enabled=false` also does without vector operators.
**Within a batch it keeps them,** so there it is no oracle for those operators: it lacked the same row. Stock Spark and DuckDB had it.

## What held

| Tried | Queries | |
|---|--:|---|
| Facts and further keys, forced on: duplicate, missing and NULL keys, outer, semi and anti joins, collations, -0.0 and NaN, decimals that a fact rounds, errors in unwanted rows, `rand()`, `current_date()`, structs and binaries, empty tables, and a second zone without ANSI | 224 | Equal. At least 106 used a fact |
| Seeks: casts, strings, decimals, dates of 1582, a change of the clocks, NULLs, lists of 9,020 and 12,000, composite keys, limits, samples, `input_file_name()` | 118 | Equal. 69 used the layout |
| A history of 30 changes: appends, `DELETE`, `UPDATE`, `MERGE`, replacements, rollbacks, `DROP` and `CREATE`, each followed at once by lookups, rings or a night, also at older versions | 315 | Equal. One or two layouts were left on the heap, which went from 112 to 107 MB |
| A layout in files, a changed rate table beside kept transfers, 25 appends in a row, `TRUNCATE` | 72 | Equal |
| The layered fuzzer in one process, seeds 7310000 to 7310002 | 360 | All agreed |
| An executor killed between the estimate and the fetch, under a fact, a further key and a seek | 2 | Reduced again to the same rows (`LostLayoutTest`) |

## Not checked

- A takeover, a damaged or foreign design, and analysts' private tables were only read. Their authors' tests cover the first two.
- The budget of facts was never reached.
- The fuzzer's run on three executors was stopped at its first failure.
- After the feed of appends the driver still had four `ClusterLayout` objects, and the executor one layout's shards. Two more rebuilds added none. We did not find what holds them.
