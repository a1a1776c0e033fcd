# A date parameter in October 1582 changed

**Found by.** An independent tester.

**How it showed.** The parameter `date(1582, 10, 10)` arrived as 15 October.

**Cause.** We first suspected the text that is pasted for a parameter. But Spark Connect converts every literal through `java.sql.Date` or `Timestamp`, whose calendar lacks
those ten days, so the value has changed before any parser or rule sees it.

**Fix.** `SkippedDays` refuses a request with a literal that does not survive that conversion, and says how to write it in SQL.

**Test.** `test_a_date_that_connect_would_change_is_refused`, in `test_parameters.py`.

**A site's own Connect server** went on changing the value. Our extension now adds the same check to that server's interceptors (`OwnConnectServerTest`).
A server that runs as a plugin has started before any extension is loaded, so there the site must name the class itself.

**Cost.** Each request is walked once more.
