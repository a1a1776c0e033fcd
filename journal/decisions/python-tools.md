# A DB-API driver, a SQLAlchemy dialect, and dbt

An anti-money-laundering team's week needed `pandas.read_sql`, SQLAlchemy and dbt. We had only PySpark's DataFrames, and a wheel that takes a Maven build. dbt was refused.

## The driver

| Question | Options | Chosen, and why |
|---|---|---|
| What to build on | `SparkSession.sql().collect()`; the `SparkConnectClient` below it; gRPC's stubs | The client. The session reads a `datetime` without a zone in the machine's zone, and gives our codes only for some failures. The stubs would need a second loop for reattaching |
| Rows | Streamed as they are fetched; all held as Arrow data | Held. A query may fail after its first rows, and a caller who has used those has taken a part for the whole. A gateway limits a result's size anyway. Streaming was not built |
| Round trips | Two, as PySpark makes; one | One for a command, whose answer has its rows, and for what begins with `SELECT`, `VALUES` or `TABLE`. Two for `WITH` and `FROM`, which may go on to `INSERT` |
| The package | A module of another name; a namespace package; the same sources without the engine | The same sources, as `pyspark-client` does. A namespace package could not have `hypercube.connect` |
| An `UPDATE`'s count | Count in the rewrite; count by a query first; -1 | -1, which PEP 249 allows. Spark 4.1 does not mark the rows that it changes, and a query first may read another version. `INSERT` and `DELETE` follow from the receipt's sizes |

The driver asks for the trailer with the error's code, as the command line does. That answer lacks the details by which PySpark decides to
[send a request again](requests-sent-twice.md), so nothing is ever sent twice. The price is `OUTCOME_UNKNOWN` for a change that never arrived.
A cancelled change is in doubt too, since Spark reports the cancellation whether or not the version was published.

Timed in turn against PySpark 4.1.3 at one secure gateway. Both shared two cores of a busy machine, so only the client's processor time is steady.
The rows have a number, a decimal, a timestamp and a text. Medians of 25 runs and of 3:

| | 10 rows: client's CPU | Wall | 1,000,000 rows: client's CPU | Wall |
|---|---|---|---|---|
| `fetchall` | 19 ms | 0.41 s | 4.3 s | 12.3 s (12.1 to 18.3) |
| PySpark's `collect` | 31 ms | 0.53 s | 11.4 s | 32.0 s (23.7 to 35.1) |
| `fetch_arrow_table().to_pandas()` | 20 ms | 0.40 s | 0.52 s | 4.8 s (3.3 to 6.5) |
| PySpark's `toPandas` | 38 ms | 0.56 s | 0.59 s | 4.2 s (3.6 to 6.2) |
| `pandas.read_sql` over SQLAlchemy | 25 ms | 0.47 s | 7.4 s | 19.3 s (18.1 to 19.7) |

A fresh environment took 22 s to install, with pandas, pyarrow and gRPC.

On a secure cluster of three local machines, we killed the active gateway a second into the third of six inserts that went through the standby. That one raised `OUTCOME_UNKNOWN`
and was absent. The other five were there once each.

## dbt

| Obstacle | Rejected | Done |
|---|---|---|
| `enableHiveSupport()` sets `spark.sql.catalogImplementation`, which the guard refused | Ignoring every refused setting of a builder, which would hide mistakes | That one key passes, in a builder's silent request only. It is static, so Spark refuses it with a warning |
| `SHOW TABLE EXTENDED` was not an analyst's, and called a view `MANAGED` | Allowing Spark's operator, which also shows `spark_catalog`; an adapter of our own | The gateway answers it for the store, from the catalog that knows the caller's rights |

dbt needs an older protobuf, pathspec and dateutil than our other tests have, so its tests have an environment of their own.
dbt-core 1.12 could not be installed, since one of its parts downloads a program from outside the package index. It is not tested.

## Wrong guesses

- We sent a list as `array(1, NULL)`. Spark refuses a parameter that needs a cast, so the driver gives the elements one type.
- `to_sql` of 1,500 rows reported 500. SQLAlchemy counts only the last statement of a batch, unless it is told to `preserve_rowcount`.
- PySpark's `close` stops a pool of threads that all of a process's clients share. A pool of connections closes them often, so ours leaves it running.
