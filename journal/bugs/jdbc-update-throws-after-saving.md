# JDBC's `executeUpdate` throws after its change is saved

**Found by.** An independent tester of the clients.

**How it showed.** `executeUpdate` of any change threw "The query produces a ResultSet", although the version was published. A retry applied the change twice.

**Cause.** A change answers with a receipt. Spark's driver runs the statement by `execute`, and then throws if the result has columns.

**Fix.** None; the bug is open. The driver's code was read, and `execute`, `executeQuery` and `executeUpdate` cannot be told apart at a gateway. It could know the driver by its user agent. Two remedies were weighed, and neither was built:

- An answer without columns takes the documented receipt from `execute`, and moves the same failure to `executeQuery`. The driver also cannot learn how many rows changed.
- Refusing the driver's changes breaks `execute`, which works today.

**Test.** `RemoteCommandsTest.aChangeGivesTheJdbcDriverNoColumns`, marked as a known issue. It checks the driver's condition through the JVM client, since the driver is no dependency.
