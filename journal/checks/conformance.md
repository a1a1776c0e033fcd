# Other people's tests

## The problem

An audit found wrong answers that none of our tests could see, because we had written every query in them ourselves. Spark ships
333 files of SQL with golden results, and the texts of TPC-DS and TPC-H. [conformance/](../../conformance/README.md) runs them with the
extension.

## Choices

**Spark's harness, not a runner of our own.** The files depend on six prepared tables, on `--IMPORT`, `--SET` and `--CONFIG_DIM`, on
three kinds of UDF, and on the masking of paths and ids. `SQLQueryTestSuite` in the test jar does all that, so we subclass it and
replace only the comparison. Its jars register fake data sources and a session extension, which is why they have a module to themselves.

**One Spark and many catalogs, not many JVMs.** Each thread has a session with its own catalog and warehouse, so the files run side
by side and share compiled code. The engine also meets many queries at once that way.

**Local mode for the golden files.** The first run used three executors. Within its first 270 or so runs of files, statements differed in
ten files, and none of those statements had a join: `collect_list`, `first`, a `LIMIT` without an order, and sums of doubles all depend on the order in
which shuffle blocks arrive. In local mode that order is fixed, and all ten passed. TPC-DS and TPC-H run on three executors.

**Ties are broken in the query.** Many TPC-DS queries cut through ties with `LIMIT 100`. Adding every column to the `ORDER BY` leaves one
right answer, so the rows are compared in order and nothing needs excusing.

**Scale factor 0.1.** By DuckDB's own texts, 21 of the 99 queries are empty at 0.1, and 13 at 0.3, which has three times the rows.

**An exception names the other right answer.** It does not switch the statement's check off.

## What was found

- **The optimiser's rules were not idempotent.** `ReopenSubqueryJoins` undid what `RecogniseMultiJoins` had just made. Spark checks this only if
  `spark.testing` is set, which validation of plan changes does not imply, and then every query with an inner join failed. Blocks are now
  reopened only if the plan still has one to recognise. The module sets `spark.testing`.
- **A key from a Python UDF made a Cartesian product.** A cell cannot call Python, so `udf(a.x) = udf(b.y)` was tested after the round, on
  every pair of rows. The Python runs of `udf/postgreSQL/udf-join.sql` were still at it when we stopped them after several minutes. We first left
  such a join to Spark (`14dba12`). But a key with a scalar subquery had the same fault, so now the input computes any key that a cell cannot.
- **Two statements get an answer where Spark refuses.** They have an `EXISTS` that reads both sides of a join, in its condition. The answers are
  right, and they are the only exceptions.
- At scale factor 0.1, q90 divides by zero with the extension and without. The test then requires the same error.

A wrong guess: we expected these suites to find the audit's wrong answers, or their like. The code from before those fixes gave no wrong
answer in TPC-DS, in TPC-H, or in the 308 runs of files that it was given. The suites guard the breadth of SQL, and do not replace the fuzzer.

## Results

All runs were cold, on a machine of 32 cores whose load average was between 50 and 180, so their times say nothing and are left out.

| | Queries | Agree | With an answer that is not empty | Blocks in the cube | Inner joins left to Spark |
|---|---|---|---|---|---|
| TPC-DS, three editions | 156 | 156 | 118 | 634 | 0 |
| TPC-H | 22 | 22 | 22 | 20 | 0 |

Spark's harness runs 332 of the 333 files and leaves one out itself. At `375d6de` **all 332 passed with the extension**, given the two
exceptions, so the run without it was not finished; it had passed its first 198. Of the 24,066 statements, 1,579 ran 2,337 blocks in the cube.
Spark ran 177 inner joins, all of which depend on a correlated subquery or a recursion, and 3,920 joins of other kinds.

Once the rules had been [confined to queries with a block](../decisions/meeting-spark.md#drawing-the-line), all 332 passed again, without the fixes for Spark.
Each of the 13,794 queries that had no block got the same plan with the extension as without. Planning each query twice more took a sixth of the run.

## With the fixes for Spark

Both tests now install the fixes, as a gateway does. Five statements in the 65 files then depart from their golden results, and in each the golden result is wrong by SQL's rules:
one IN that should be NULL, two correlated LIMITs that lost their sort, and two INs over an empty list under a legacy setting. `exceptions.txt` has the right rows.

## The files that CI leaves out, at `174657d2`

All 267 pass without the extension, and 258 with it and the [fixes for Spark](../../docs/reference/spark-fixes.md). They have 18,617 statements. These depart from their golden results:

| File | Departure |
|---|---|
| `inline-table.sql`, `udf/udf-inline-table.sql`, `postgreSQL/window_part4.sql` | A bad `VALUES` list gives the same error as an `AnalysisException`, and not a `ParseException`, since the parser no longer computes it |
| `postgreSQL/groupingsets.sql` | An empty grouping set over no rows gives its total |
| `postgreSQL/float8.sql` | `ceil` and `floor` fail beyond a BIGINT. `asinh(1)` differs in its last digit |
| `window.sql`, `udf/udf-window.sql` | `corr` of a constant is NULL, and does not divide by zero |
| `udaf/udaf-group-by.sql` | A pandas total over no rows fails, where Spark gives no row |
| `mode.sql` | One statement has a `ROWS` frame without an order, so its frames may hold other rows |
