# A ring's window was an hour off when the clocks changed

**Found by.** A search for wrong answers under other time zones than UTC.

**How it showed.** With the session in `America/Havana`, `rings(..., window => INTERVAL 24 HOUR)` gave a ring whose hops were 24.5 hours apart,
over the night in which the clocks went back. In spring it missed one that took exactly 24 hours. Over a column of dates, 23 hours reached the next day
in spring, and 24 hours did not in autumn.

**Cause.** The function wrote `last <= first + window`. Spark splits an interval into days and a rest, and adds the days on the calendar of the session's zone.
It adds hours to a date by way of that zone's midnight.

**Fix.** `RingSearch` adds a window without months in UTC, and hours to a date as a `TIMESTAMP_NTZ`. Both are expressions that bounds and bands already read.
`INTERVAL 1 DAY` equals `INTERVAL 24 HOUR` in Spark, so we did not keep a calendar meaning for the first. Months have no fixed length, and still follow the zone.

**Test.** `RingsTest.aWindowKeepsItsLengthWhenTheClocksChange`.

**Cost.** None. A join that is written by hand keeps Spark's meaning of `+`.
