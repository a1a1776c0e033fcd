# Named nights, and what has changed between two

We tried a week of an analyst's work. On a secure cluster an analyst could not read the result of the operator's night, since any path outside their own folder is `FORBIDDEN`, and SQL had no name for a result.
What they wanted each morning was the new alerts. `--since` refuses most hunts with a threshold, and repeats every alert after a reload. Nor could one query of a night use another's result.

Only the comparison was built in two ways and timed. The other options below were judged by reading the code.

## Where results live

| Option | |
|---|---|
| A table of the store for each result | It would have checksums, pins, backups and a layout for nothing. But 10,000 results a night are 10,000 versions, and each manifest lists every table |
| One version for all of a night's results | Nothing could be read before the slowest query had ended, and every file would be written twice |
| Each analyst's own folder, `results/NAME` | Analysts can write there, so a result could be forged. A night would have 400 folders, and no one fence |
| **An ordinary night's folder, where no analyst can write** | Publishing, the fence, resuming and takeovers are the ones that we have, unchanged |

The folder is `named-nights/OWNER/NAME@BEGUN`. With the time in the name, one listing orders the nights, and a name that is used again gets other paths. So a DataFrame that was built on a dropped night
cannot read its successor's files. The price is that two callers might begin one name at two times. They agree through a file that only one can create.

Nights are ordered by their beginning. Ordering by version first would keep a back-test from becoming "the latest", but a night's folder is needed before its version is settled, and "latest" should mean what it says.

There is no index of results. A lookup asks each night, newest first, whether the query's report exists, and nearly always stops at the first or second.

## Rights

`ResultLookup` first removes the nights in which the reader may not read that query, and only then looks. So no error can tell whether another's result exists. `AnalysedPlanGuard` checks the scan again.

The operators' nights belong to `admin`, a name that no analyst can have. But an operator's night may have a folder `admin/`, whose files then read as the "analyst" `admin`. Were "the reader's own nights" simply
the folder of that name, those files would read everything. So the right is decided for each night and query by `readerOf`, and a test has such a file.

## One fixed result

A scan has the files and lengths that the result's report names, and never lists again. Two calls in one query look separately, and a night may publish between them. A memo for each analysis would miss stored views and DataFrames,
which are analysed apart. So each scan records how it was chosen, and a check rule refuses a plan in which one choice has two results.

Expiry takes no leases, which would cost a write for each read. It marks the night, and a later call deletes the files after a day. A query that outlasts that fails, and is never short.
Keeping only the last N nights would make all rows new for a query that has failed N times, so the nights with a current query's two latest results stay too.

My first version did its lookups inside the table function. Spark calls that under the lock of the session's catalog, which every function name of every query in the night needs. `DeferredPlan` moves the work to a rule.

## The comparison

Each result has four numeric columns, two of them the key, and a tenth of the rows are new and a tenth gone. Seconds of three alternating runs, embedded, on four cores of a machine with a load of about 70. Both forms gave the same totals.

| | 1,000 rows | 20 million rows |
|---|--:|--:|
| Reading one result | 0.88, 0.30, 0.26 | 1.2, 0.9, 1.4 |
| In SQL: a left join with the earlier keys, united with an anti join, on `<=>` | 2.40, 1.24, 1.15 | 51.3, 60.4, 56.4 |
| **The union of both, and one window over the key** | 1.81, 0.85, 0.54 | 25.8, 24.9, 27.1 |

The window reads and shuffles each result once, and the joins twice. It is still some ten times the cost of reading both, and was not profiled. All rows of one key go to one task.

A repeated key could also be counted, so that the third of three equal rows is new. But a key says which rows are one alert, and which of the three would be new is arbitrary.

I first kept the present result's types, and gave a row that has gone NULL where they could not hold it. The test of NULL keys showed the flaw: a column of only NULLs is `VOID`, and then holds no earlier value at all.
Such a column, whole numbers and decimals are now widened. Text and doubles are not, since that would alter today's values.

## Queries that read each other

| Option | |
|---|---|
| Find `results(...)` in the text before the night | Misses views, functions and parameters |
| Run in waves | One runaway would hold up every analyst's second step |
| **Let the analysis fail at the first missing result, and check the query again when that is complete** | Needs no stored state, so resuming and takeovers have nothing to learn |

A reader waits for the night's log to say "complete", and not for the folder. After a query's text has changed, its old result is still published while the query has failed.
A circle is found when its last wait is entered. That can be later than the first check, if a member first waits for a query outside the circle.

## Backups

A night has two small files for each query, under names that a restore's upload would pass over, such as `_report.json`. So a backup has one ZIP file for each night. A running night replaces its log, so checksums are taken
while copying and not before. A client's download still asks for each file by itself, and gets the list of all files in one reply. Neither was tried with thousands of results.

## Not built

Stored SQL functions. `--name` together with `--out`. `night --explain` of a chain that has never run, whose readers have no columns to be planned on.
