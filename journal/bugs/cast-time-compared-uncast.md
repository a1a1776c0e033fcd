# A filter on a local time lost rows where the clocks change

**Found by.** A developer who tried an independent tester's lead.

**How it showed.** In Berlin, `CAST(ts AS TIMESTAMP_NTZ) = TIMESTAMP_NTZ '2026-10-25 02:30'` found one of the two instants with that local time, and `<` lost rows likewise.
So did a `TIMESTAMP_NTZ` column compared with a `TIMESTAMP` in the skipped hour, a date in St John's, whose clocks used to go back across midnight, and one in Apia, which skipped a day.

**Cause.** Spark's `UnwrapCastInBinaryComparison` casts the constant instead of the column. It checks that the constant survives the round trip, but not that the cast keeps the order of other values.

**Fix.** `KeepCastsOfTimes` hides such a cast in a zone where it does not. Turning Spark's rule off would have cost every filter on a date or a narrow integer its pruning of files.

**Test.** `CastTimesTest`.

**Cost.** In a zone whose offset has ever changed, a comparison between `TIMESTAMP` and `TIMESTAMP_NTZ` no longer skips files, and gives a join no range. UTC is not affected. It was not timed.
