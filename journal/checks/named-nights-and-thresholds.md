# Trying to break named nights, thresholds under `since` and second listings

The author of this check wrote none of the code. It read the changes, and then tried each suspicion: on a secure cluster of three machines on one computer, with the stock
Python client, and on a plain Spark with our jar. Each probe ran once.

## What broke

| Fault | How it showed | Fix |
|---|---|---|
| Expiry made an old alert new | `NightRetention` counted results by each night's log. A night that is resumed without a query, or with another text of it, keeps that result, but its log no longer says so. A row that was `continuing` became `new` after `expire_nights` | The log only saves looking. The rule asks for the report, as a reader does |
| One analyst's mistake held up the operator's night | `results('ada/x/_report.json')` leads through a file. HDFS answers that with an `AccessControlException`, which counted as an outage, and the check tried it again. After 105 s not even the night's `SELECT 1` had begun | Such a name, and one with a colon, is that of no result |
| A backup left out some results, silently | It skipped every folder called `.owner` or `.owner-*`, at any depth. A query may have such a name | Only the fence's own folders are skipped |
| `since` refused what its manual allows | `max(at) - min(at)` and all other arithmetic of times, since Spark replaces those operators. Also `nvl`, `nullif(x, 0.0)`, `ORDER BY round(sum(x), 1)`, and a threshold on a `max` that has to be widened | They are listed |
| `since` allowed four thresholds inside a `NOT IN` | `INTERSECT` and `EXCEPT` compare a count without any expression. And a count of groups can fall, if their key is itself a count | Refused |

## What held

- **Rights.** No analyst got another's rows, or an answer that depends on them. Tried: another case, a longer name, `..`, backslashes, wildcards, collated text, shared and public views, SQL functions,
  subqueries, unused `WITH`, `EXPLAIN`, `DESCRIBE`, `CREATE TABLE AS`, `run(..., analyst => ...)`, and files of an operator's night that read through views or `since`.
- **Names.** An analyst's night had 24 odd names of queries, among them `%2E%2E/%2E%2E/joe/...` and a path 300 deep. Each stayed inside the night's folder or failed alone.
- **A gateway's death.** The active gateway was killed under two chains of six queries. The other finished them. A reader that polled there got either all of yesterday's 150,000 rows or all of today's, and the changes were exact.
- **The marks.** Two results of 30,000 rows, with repeated keys, NULLs, NaN and `-0.0`, and a failed night between them, gave the same 46,642 rows as a comparison in Python. Eleven pairs of changed or unusual types behaved as the manual says.
  I expected `DECIMAL(38, 0)` beside `DECIMAL(38, 10)` to lose the places, and it does not. A `BIGINT` beside a `DOUBLE` is compared as a `DOUBLE`, which the manual now says.
- **Backups.** Four were made while a night was running. One was restored into an embedded store, where the changes were the same.
- **Second listings.** Parquet, CSV and JSON were read by folder, partition, wildcard, filter and single file. So were partitioned and bucketed tables, also pruned as the source of a write, and streams and their output.
  I expected a pruned table's second listing to find the other partitions, but the rule never sees an optimised plan.
- **`SettingsFirstParser`** works before and after Iceberg's parser, and after Delta's. Parameters fail with `UNBOUND_SQL_PARAMETER` beside Delta Lake 4.1.0, but do so without our jar too.
- **`RepeatedWritesTest`** is as strict as it was. It used to accept two rows or four, and now demands the refusal, which also proves that the append met the listing, and then four rows.

## Left as it is

- A resumed night counts its readers among the "queries to run", although it then keeps their results.
- `list_results` gives the log of a night's last run, and so lacks a result that was left out of that run.
- An analyst's own night is "the latest" for an operator too, and hides the operators' night of the same name for that analyst's queries.
- By the code, a backup fails if a night is dropped with `grace_hours => 0` while it is copied. That was not tried.
- `try_divide(1, count(*) - 5)` is NULL at exactly 5, and `since` allows it. Any division has that step.
