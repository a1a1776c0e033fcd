# A job over a query's RDD ran the join without the session's settings

**Found by.** The query fuzzer.

**How it showed.** The fuzzer's seed 100102479 raised an error only when it was run through `Dataset.rdd`. With `spark.sql.legacy.timeParserPolicy=LEGACY`,
a join that parses dates then failed with "gave other rows when it was read again", where Spark answers.

**Cause.** Spark hands a session's settings only to the tasks of a SQL execution, and generates its own code on the driver. A join's task scans its inputs
again when the tiles are gone, and generates the code of its conditions on the executor. Both ran with the default settings.

**Fix.** A join's task carries the settings, and applies them to both.

**Test.** `ActionsTest.aQuerysRddKeepsTheSessionsSettings`, for a filter and for a join's condition.

**Cost.** A join's descriptor is larger by the session's settings.
