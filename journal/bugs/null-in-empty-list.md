# Without ANSI mode, NULL IN an empty list was sometimes NULL

**Found by.** A developer who examined two of conformance's exceptions.

**How it showed.** With ANSI mode off, `NULL IN (SELECT 1 WHERE false)` was NULL, while a NULL in a column gave false.

**Cause.** `spark.sql.legacy.nullInEmptyListBehavior` is on unless ANSI mode is. Spark's own description calls its answer incorrect, and says that it gives it only sometimes.

**Fix.** `SafeSettings` turns it off. The two exceptions stay: they turn it on and expect the incorrect answer, where `KeepNullOfInSubquery` gives the right one. That is no bug of ours.

**Test.** `SafeSettingsTest.nullIsInNoEmptyListWithoutAnsiMode`.

**Cost.** None.
