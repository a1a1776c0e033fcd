# With Kryo, every query failed

**Found by.** The audit of `167f65e`.

**How it showed.** With `spark.serializer` set to Kryo, our own drivers failed every query. On a user's own Spark, a batch was never reduced.

**Cause.** Spark sends the results of tasks by that serializer, and its Kryo cannot write Java's records.

**Fix.** Our own drivers always use Java's serializer. SQL's rows pass through neither, so the setting had nothing to gain there. In the extension
only a table's sample had records, and it now travels as bytes, as our other messages do.

**Test.** `EmbeddedDriverTest` and `KryoTest`.

**Cost.** A gateway and the embedded engine ignore `spark.serializer`.
