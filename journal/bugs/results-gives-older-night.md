# `results` gave last night's rows for a query that had failed

**Found by.** The [check of named nights](../checks/named-nights-and-thresholds.md), which left it as it was.

**How it showed.** A query failed tonight, and `results` and `result_changes` gave the night before with no error. And `list_results` lacked a result that a night had been resumed without.

**Cause.** The lookup asked only whether a report exists, and the listing read only the log.

**Fix.** For each night that the lookup passes over, `MissingResults` reads the log. If the query failed there, or the night stopped before it, the call fails and names the older night. The listing also looks for results that the log lacks.

**Test.** `ResultsTest.readsTheLatestNightThatHasTheResult`, which used to assert the older rows. After a restore, the fault harness now follows the error's advice, since a backup may hold an unfinished night.

**Cost.** A lookup reads the logs of the nights that it passes over, through a cache. `list_results` lists each analyst's folder in each night.
