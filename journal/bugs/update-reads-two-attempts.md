# An UPDATE lost and doubled rows when its subquery was computed twice

**Found by.** A developer, by reading, and then on a cluster of three machines.

**How it showed.** An `UPDATE` chose 20,000 of 240,000 rows by `any_value`, and an executor was killed while that subquery ran. The statement succeeded, and left 239,659 distinct rows.
That happened in one of six runs with `spark.sql.exchange.reuse=false`, and in neither of two with the default.

**Cause.** `StoredSubqueries` kept the rows by `localCheckpoint`. After a failed fetch, Spark starts the stage again while its earlier tasks go on. Two attempts at one partition then store different rows under one name, and each copy of the subquery may read either.
Both have as many rows, so the count of written rows noticed nothing.

**Fix.** The rows go into a `ReplicatedRdd`, through `ReplicatedCheckpoint`. There each attempt stores under a name of its own. The product has no other `localCheckpoint`.

**Test.** `ChangesTest.aSubqueryHasNoRowsOfAnAttemptThatSparkGaveUp`. It runs in one process, and so shows only that a rejected attempt's rows were read.

**Cost.** None measured. The module `store` now depends on `spark`, and is built after it.
