# JDBC's `executeUpdate` threw after its change was saved

**Found by.** An independent tester of the clients.

**How it showed.** `executeUpdate` of any change threw "The query produces a ResultSet", although the version was published. A retry applied the change twice.

**Cause.** A change answers with a receipt. Spark's driver runs the statement by `execute`, and then throws if the result has columns.

**Fix.** A change that the driver sends by itself answers without columns, as it does in stock Spark. `CALL change` gives every client the receipt.

`execute`, `executeQuery` and `executeUpdate` send the same request, so one answer must serve all three:

| Answer | `executeUpdate` | `execute` | `executeQuery` |
|---|---|---|---|
| The receipt, as before | Throws after saving | Works | Works |
| No columns, which we chose | Works | Works, without a receipt | Throws after saving |
| A refusal | Throws | Throws | Throws |

JDBC itself says that `executeQuery` is not for changes, and tools send them by one of the other two.

**A wrong guess.** We meant to know the driver by its user agent, `Spark Connect JDBC`. But it reads its URL after it has set that, so `;user_agent=my-tool` would have brought the bug back.
`ClientType` therefore takes every JVM client for the driver unless it has the Scala client's default name.

**Test.** `RemoteCommandsTest.aChangeGivesTheJdbcDriverNoColumns` checks the driver's condition through the JVM client, since the driver is no dependency.

**Cost.** A JDBC program, or a JVM client with a name of its own, that read the receipt of a plain statement must use `CALL change`. A `CALL` always has columns, so `executeUpdate` still throws after one.

**What stays.** The table shows that no gateway can do better. The three methods send the same bytes, and the driver throws by itself once it has the whole answer. An answer has columns or has none,
so either `executeQuery` or `executeUpdate` throws after saving, unless every change from JDBC is refused. The known issue `jdbc-throws-after-saving` has a test.

A second reader looked for a way round it. Saving only when the rows are fetched would not do, since every method fetches the whole answer before it looks at it.
Nor can a repeat be recognised: it has a new operation's id, like a second call that is meant.
