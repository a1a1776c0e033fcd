# A filter on `to_timestamp` or `to_date` lost rows where the clocks change

**Found by.** An independent tester.

**How it showed.** In Berlin, `to_timestamp_ntz(ts) = TIMESTAMP_NTZ '2026-10-25 02:30'` found one of a table's two such rows, where `CAST` found both.
`to_timestamp`, `to_timestamp_ltz`, `try_to_timestamp`, `to_date` and `try_to_date` lost rows likewise.

**Cause.** `KeepCastsOfTimes` skipped plans without a cast, and these functions become casts only later. Its test computed its rows with casts, which hid that.

**Fix.** The rule also visits plans with any function that Spark will replace.

**Test.** `CastTimesTest`, which runs each case over a table too.

**Cost.** [That of the casts](cast-time-compared-uncast.md): in such a zone, the filter skips no files. It was not timed.
