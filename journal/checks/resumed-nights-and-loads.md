# Trying to break resumed nights, pins, `since` and loads

A tester who wrote none of it tried the new [provenance](../decisions/result-provenance.md), [pins](../decisions/one-pin-for-a-table.md),
[floating filters](../bugs/foreign-filter-skips-nan-and-zero.md), [thresholds](../bugs/since-misses-thresholds.md), [headers](../bugs/csv-header-without-proof.md)
and [refusals of tables' folders](../bugs/load-saves-dead-files.md) on other inputs than their tests use.

## Found and fixed

| Find | Cause | Fix |
|---|---|---|
| **Iceberg's `DELETE ... WHERE d < 0` and `d <> 0` deleted rows with -0.0.** With copy-on-write, `UPDATE` and `MERGE` also missed NaN and -0.0. Delta was right | A change gives its condition to the table, which drops or skips files by their bounds. No filter is involved, and Spark does it before our rule ran | The condition is marked before the optimiser starts |
| Time travel outside a night gave no row for one, after a rename | Iceberg chooses the newest snapshot's files by the present columns | It reads the same copy of the metadata as a pin does |
| A catalog's partitioned table gave 1 row, and its path 2 | Only an unpartitioned table's cached listing was refreshed when the pin had more | Any listing but a view's is refreshed if it lacks a pinned file below its roots |
| A wildcard lacked a file that its folder's pin had | The file came between Spark's matching and the pin | The wildcard is matched again. If it makes the pin, late matches are left out. If another query's pin has one, it fails |
| `recursiveFileLookup` gave 1 row, and a subfolder's path or another spelling 3 | Subfolders had no pin | Each has its folder's pin, and one more pin lists the subfolders |
| A night over a stream's folder always failed with `FILE_NOT_FOUND`, unless the path had a scheme | A stream's listing keeps its root as written, so no file was below it | Roots are qualified |
| A result over `spark.sql("... {t}", t=frame)` or `observe` was refused by the next process | PySpark's random name of the view, and the DataFrame's number, were in the provenance | Neither counts |
| With `--columns`, a first row such as `ben,unknown` or `user,owner` was dropped, and the table's names did not show it | Any proof of a header served | Only the given names prove it. A header with others needs `--header 1` |
| `ben,5.00 CR`, `ben,5k`, `ben,?` and `ben,#DIV/0!` above amounts became headers | Whatever was no value counted as a word | A word starts as an identifier does |
| `since` allowed `if(bool_and(...), ...)`, and a `CASE` or `count_if` over a cast of a count | Only comparisons counted as tests | So does any condition |
| `since` allowed a threshold below `EXCEPT` or an outer join within `NOT IN`, where passing it lets an old tuple through | The exception for hubs passed through every step | It stops at those |

The first six were seen to fail in `ForeignTablesTest` before their fixes, and the needless refusals and unreadable amounts in probes. The other three came from reading, and their tests have run only with the fixes.
The subfolders' pins cost a file in `_pins` each, and a second listing. A wildcard that leaves some of a folder's files out is matched twice. None of this was timed.

## Tried, and held

- A PySpark program ran a night of 43 queries twice, in two processes, with appends to Parquet, Delta, Iceberg and CSV in between. All 15 queries whose meaning had changed were refused: by a UDF, a function, a variable
  (also in `IDENTIFIER`, `LIMIT` and `VALUES`), a literal, a seed, an option, a path, a version or new CSV files. Of the 28 others, 24 were kept. Two are in the table above. The last two are refused by design: `createDataFrame`
  of a list is an RDD, and a function of Iceberg's catalog is foreign code.
- 23 queries of the securities, layered, marketplace, airline and cards nights were all kept by a second process.
- Real Delta, Iceberg and stream folders were refused by `load` under seven paths, among them a wildcard, a link and the folder above. `CREATE TABLE ... AS SELECT` gave the stream's rows.
- Of 45 small CSV files, these ordinary ones are refused, with the option that settles it: `q1,q2,label` above `1,2,x`; `nameOrig,nameDest` or `sender_account,receiver_account` above identifiers; `country,risk` above text.
  Each could be a row, so that is the rule's price.

Not tried: a takeover, a folder that an earlier build wrote, Hudi, and the varied and batch nights.

With Iceberg's extension on a site's Spark, a SQL function cannot have parameters, since Iceberg's parser refuses them. A `:name` in an ordinary query was also left unbound beside the
extensions of Iceberg and Delta. We hand such text to their parsers; whether it fails without us was not checked.

## Left open

**`csv-row-like-a-header`.** `ben,unknown` above amounts has the form of `who,paid`, and `user,owner` above text that of `name,city`. So do `ABC,rome` above `4711,oslo`, and `AB12,CD34` above numbers.
A row is lost, so this is a fault. But refusing these files means refusing every first load without `--header`. The row shows as the table's column names, which no query written for that table would find.

**`since-allows-indirect-threshold`.** Neither form gives a wrong answer. `sign(count(*) - 4)` is a column like `count(*)` itself: every group with a new tuple is shown, and filtering on it is refused.
A subquery with one value reads all rows, so no new tuple is missed, and an old one stays old, as the manual says. Refusing them would also refuse every average, and `amount > (SELECT avg(amount) ...)`.

## The changed tests

| Test | Verdict |
|---|---|
| `CsvExactRowsTest`, the files that moved from loading to being refused | Stricter. Each now asserts the refusal and the count under both options, though no longer the rows' values |
| Its fixtures whose names became `date`, `amount` and `id,os,app_version` | As strict about offsets, texts among amounts and version numbers. The old names would now be refused earlier, for another reason |
| Its two marked tests of summary rows | They asked for one of two readings. Their replacement asserts all rows under both |
| `VersionsTest` | As strict. A table still changes its column's type, now to a date |
| The `HAVING` of `SinceQueries` | As strict for what still runs: the rewrite precedes the optimiser, so it meets the same filter above the groups. The old form is refused, which `SinceTest` asserts. Nothing fuzzes the allowed thresholds within `NOT IN` |
| `aViewOverSeveralWildcardsIsResumedAfterAFileIsAdded` | The same assertion. The query still fails and publishes nothing, and the known issue has the new code |
| Two tests in `test_own_spark.py` | They had not been changed, and failed: they counted one file in `_pins`, where a table and its name now have one each. They now assert exactly those two |

**Summary rows.** [The argument](../decisions/csv-summary-rows.md) holds for a summary of other rows: any last line can be one, so only refusing every file would be safe.
For a round sum or mean it shows less than its heading says. No loader can tell it from a payment, but refusing just those files is possible and never wrong. The entry admits that, and rejects it for its cost.
Its counts, 45 and 50 of 1,000, are right. So that one is a choice, and a sound one, since every record is saved.
