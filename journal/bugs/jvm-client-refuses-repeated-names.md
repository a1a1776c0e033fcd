# JDBC could not read `SELECT a.id, b.id`

**Found by.** An independent tester of the clients.

**How it showed.** Spark's JDBC driver failed with `AMBIGUOUS_COLUMN_OR_FIELD`. PySpark's `collect`, `toPandas` and `toArrow`, the shell and a night all answered.

**Cause.** Spark's JVM client, on which the driver is built, finds each column of an Arrow batch by its name.

**Fix.** For that client, `RepeatedNamesInterceptor` calls the second column `id_1`, as a result's files do. It changes only the answer, so the plan and what may be built on it keep their names.
The fields of a struct are not renamed.

**Test.** `RemoteCommandsTest.theJvmClientReadsTwoColumnsOfOneName`. The JDBC driver itself was run once before the fix and once after, also on an empty result and on 900,000 rows.

**Cost.** The gateway reads the schema of each batch for a JVM client. That was not timed.
