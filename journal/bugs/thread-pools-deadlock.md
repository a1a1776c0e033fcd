# Spark's pools of threads deadlocked a driver

**Found by.** The audit of `167f65e`.

**How it showed.** A night of nested scalar subqueries, 32 at once, stopped for good, and cancelling did not free the gateway. So did one
query with 160 joins under `NOT IN`, and 32 queries of 48 joins each.

**Cause.** A driver runs subqueries, broadcasts, exchanges and result stages on pools of 16, 128 and 1,024 threads, which all queries share. A
thread waits for the parts below its own, and those queue for the same pools. Spark nests in this way by itself, and so do a join's inputs.

**Fix.** No fixed size is enough, and Spark's settings allow none that is larger. `ElasticThreadPools` looks at all six pools every 50 ms. One
that has work queued and has ended none since the last look is doubled, and it shrinks to its configured size as its work ends. The
extension starts this, so it also holds on a user's own Spark.

**Test.** `ThreadPoolsTest` takes all but one thread of a pool, and then runs a query that nests in it.

**Cost.** The settings `spark.sql.*.maxThreadThreshold` no longer cap work that takes longer than 100 ms. A driver may have a thread for each
subquery and exchange of its running queries.
