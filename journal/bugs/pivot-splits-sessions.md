# A PIVOT over `session_window` gave overlapping sessions

**Found by.** An independent tester.

**How it showed.** Three sessions came out as five rows with `count(*)`, and as three with `max('x')`. `INTERSECT` gave a row for each span where `UNION` gave one for each session, and `PARTITION BY` merged nothing.

**Cause.** For numeric aggregates Spark first groups by the pivot's column too, which `MergeSessionsFirst` took for a key of the sessions. It did not know the other operators as groupings.

**Fix.** The sessions of a pivot are found by its own keys. Each side of `INTERSECT` and `EXCEPT` is merged as a `DISTINCT` is. `PARTITION BY` over spans is refused: it may mean the span or the session, and two windows may need different sessions in one column.

**Test.** `SessionWindowsTest`.

**Cost.** Such a `PARTITION BY` must take its sessions from a subquery that groups.
