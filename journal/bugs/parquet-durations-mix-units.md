# Durations in different units were mixed in one column

**Found by.** An independent tester.

**How it showed.** 90 seconds was 90000000000 on one day and 90000000 on the next. Also, a decimal of 76 digits was refused as `BAD_SQL`, with no file or column.

**Cause.** Parquet has no type for a duration, and the load ignored the unit that Arrow notes in the footer. Spark reports a wide decimal with an exception that the load did not expect.

**Fix.** `ArrowDurations` reads the note, and the column becomes an interval. The footer's decimals are checked before Spark sees them.

**Test.** `ForeignParquetTest.durationsInAnyUnitBecomeIntervals` and `aDecimalOfMoreThan38DigitsIsRefusedWithItsColumn`.

**Cost.** A table that holds durations as `BIGINT` must be loaded again before more can be appended.
