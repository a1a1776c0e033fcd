# Which results a resumed night keeps

## The problem

A resumed night took a published result for its own if a hash of the query's text, the settings and some definitions agreed. The definitions were found by words: a temporary
view, variable or SQL function counted if its name occurred in the text. Several bugs in a row were each something that the list lacked, and two were still open, a registered UDF and a
view in another catalog. Changed CSV files and JDBC tables were missed too. Each time, the night reported an old answer as complete.

## Options

| Option | Verdict |
|---|---|
| Add UDFs and other catalogs' views to the list | Rejected. It needs a second resolver of names, and the next omission is again a wrong answer |
| Compare `plan_digest` | Rejected. It is missing for any query with a view, the clock or chance, and covers every `spark.sql.*` setting of the driver |
| Run every query again, and replace its result | Rejected. A result is never replaced, and a late kill would cost the whole night |
| **Hash the analysed plan, with each table's state in the table's place** | Chosen. The analyser has resolved every name already, and what the hash does not know is refused |

`ProvenanceDigest` is computed from the very plan that runs, and goes into the report. A resumed night analyses the query again and compares. The text and the settings are still
compared by the run's id. The matching of words is deleted, and with it the values that it stored among the pins.

- A table of an unknown kind matches nothing. An object of an unknown kind, such as an RDD or a function's code, equals only itself.
- We considered hashing a Python UDF's pickle. But a function from a module is pickled by its name, so equal bytes prove nothing. A UDF counts as changed in any other process.
- The state comes from the pin's text. No table is opened, so a finished result is kept after its snapshot has expired.
- A plan holds things that differ in each analysis: the seeds of `rand()`, `uuid()` and `TABLESAMPLE`, and numbers within the names of inner columns. They are left out. A seed that
  is written counts through the text of its query, view or function. A DataFrame keeps its seeds, so they count there.

The risk is now a needless refusal. `ProvenanceDigestTest` therefore analyses 19 shapes of query and an example of each of over 400 Spark functions twice. It found one omission, a `VALUES` list with `now()`.

## Takeovers

A takeover must be cheap, and must not fail a finished query over JDBC. It is the same submission, and an unbroken night would not withdraw a result either if a view changed
later. So a run's id also holds a hash of its submission's id, and such a result is kept without analysis. So is one that the submission's log shows as accepted.

## Cost

A complete night of 2,000 triangle queries was resumed by a new command, embedded on 4 busy cores, in turn:

| Build | Wall s | User CPU s |
|---|--:|--:|
| Before | 8.1, 6.9 | 12.2, 12.5 |
| With provenance | 14.9, 18.9 | 47.0, 45.8 |

That is 17 ms of CPU for each result, in a cold JVM. The one more hash in each run was not timed by itself. A query over files that have no pin lists them all, also those of partitions that it skips.

A table's columns are part of the plan, so a result is refused after its table has gained a column that the query does not read. A copy has the provenance of its original, and is
refused if the two queries name one snapshot in different ways.

## Earlier builds

Their reports have no provenance. Such a result is kept if its id agrees and the query's plan holds nothing that can change under the same text: only the store's tables and views, and pinned
tables. A folder of the build before, with seven queries, kept six; the one over a CSV file was refused.
