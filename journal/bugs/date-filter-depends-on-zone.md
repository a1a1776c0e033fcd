# A filter on a date skipped rows in some machines' time zones

**Found by.** A search for wrong answers under other time zones than UTC.

**How it showed.** With `TZ=Pacific/Apia`, `WHERE day = DATE '2011-12-30'` found none of two rows. Samoa skipped that day. Reading the code showed a wider case: a scan that is
planned in Tokyo's zone and run in Lima's looks for the day before, whatever the date.

**Cause.** Spark gave the scan its filters with values of `java.sql.Date`, which is a midnight in the JVM's zone. A day without a midnight becomes another day, and each executor turned
the value back into a day in its own zone. Files and row groups were then skipped by the wrong day.

**Fix.** The scan takes Catalyst's conditions, and `ZonelessFilters` has Spark translate them with `LocalDate` and `Instant`. That replaces the rule that gave no hints
before 1901, which had the same cause. Dropping only the hints near a skipped day would have left the second case. Setting `spark.sql.datetime.java8API.enabled`
for the session would have changed the classes in every result.

**Test.** `ExactValuesTest.aFilterFindsADayThatTheMachinesZoneSkipped` and `aFilterMeansTheSameDayToAnExecutorInAnotherZone`.

**Cost.** None.
