# A large run that is secure, and one of other SQL

## The problem

Every run on real machines had `secure = false`, which no site would use, and only the varied night could run there. Three things stood in the way.

1. `bench/run large` read the cluster's files over WebHDFS, without a password. On a secure cluster WebHDFS wants the cluster's key and moves no data.
2. Only DuckDB could make the securities tables, on one machine, and they had to be copied to the cluster.
3. The check of the varied night rests on its queries only gaining tuples from more transfers. That is false of `NOT EXISTS`, of a top 100 and of a window.

## The cluster's files

| Option | |
|---|---|
| WebHDFS with the client's certificate | Python's `ssl` reads no PKCS 12, and `night.json` could still not be read |
| Only SQL, through a gateway | It has no way to delete a folder, and hides `_SUCCESS` |
| **Hadoop's shell, as `hypercube cluster fs`** | One path with and without security. It also replaces the manual's recipe, which needed a leading NameNode's name on an insecure cluster |

A call starts a JVM, which took 2 s on an overloaded computer. So the night's progress no longer comes from reading `night.json` every second, but from `CALL nights()` in one open shell.
The first guess was to scale that procedure's `progress`. It is weighted by forecast time, so the count is read from its `activity`.

## The generator

| Option | |
|---|---|
| One script in Spark SQL, for the races too | It would change the data under every figure that has been taken |
| Translate DuckDB's script when it is needed | Its macros, one of which is a table, would need a parser on machines that have no packages |
| **A second script, and a test that the two agree** | The test puts MD5 in the place of each engine's hash, and demands equal tables |

DuckDB's script draws a time for each row and sorts. Sorting 6 billion rows would be the longest step of a run, so on a cluster time rises with the row's number. Rows are as dense in time as before,
but a trade's id now tells its time, which no query uses.

Two attempts to name the tables' sizes in the script failed. `range` refuses a session variable, and a secure gateway refuses `${name}`. The benchmark fills them in.

## The check

| Option | |
|---|---|
| DuckDB over neighbourhoods, as for the varied night | Unsound for these queries |
| DuckDB over the whole tables | Exact and independent, while one machine can hold the tables. It is `conclude --duckdb-answers` |
| **Spark's own operators on the same cluster** | At any size. It is the step `recheck` |

`--pairwise` turns the extension off, so there is no layout, reduction, grid or vector operator. It still shares the store's scan and our fixes for Spark's wrong answers, and it has a time limit, so slow queries stay unchecked. The record names them.

## Rehearsal

On four local machines with security, 20 securities queries over 500,000 trades ran through every step, and so did 20 varied ones. Of the first, 12 whole answers equalled both judges', and of the second 10 equalled DuckDB's.

The varied night's sample failed there three times. A secure gateway has no `input_file_name()`, a temporary view hides `_metadata`, and no table may be made in `spark_catalog`. So the operator's session turns `spark.sql.runSQLOnFiles` on,
and merges the results' schemas, which reads every footer twice more.

Nothing of this has run on real machines, so the limits of `generate`, `sample` and `recheck` at full size are guesses.
