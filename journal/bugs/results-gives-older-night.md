# `results` gave last night's rows for a query that had failed

**Found by.** The [check of named nights](../checks/named-nights-and-thresholds.md), which left it as it was.

**How it showed.** A query failed tonight, and `results` and `result_changes` gave the night before with no error. And `list_results` lacked a result that a night had been resumed without.

**Cause.** The lookup asked only whether a report exists, and the listing read only the log.

**Fix.** For each night that the lookup passes over, `MissingResults` reads the log. If the query failed there, or the night stopped before it, the call fails and names the older night. The listing also looks for results that the log lacks.

**Test.** `ResultsTest.readsTheLatestNightThatHasTheResult`, which used to assert the older rows. After a restore, the fault harness now follows the error's advice, since a backup may hold an unfinished night.

**Cost.** A lookup reads the logs of the nights that it passes over, through a cache. `list_results` lists each analyst's folder in each night.

**Gaps in this fix.** Independent testers found three.

- Expiry removed the night that had failed, and the stale result was read again. It now keeps that night (`ResultsTest.expiryKeepsTheFailureThatMakesAResultStale`).
- `result_changes` took an older night for `previous` if the right one had lost its report, had a flipped bit in the report's version, or had an empty log. `ResultSeries` now holds each candidate against its night's log and fails, and reads the report of a night without a log (`DamagedRecordsTest`). So a comparison also reads the logs of the nights that lack the query, and their cache is larger. That was not timed. Other damage to a report, as to its `since`, still cannot be seen.
- A back-test that failed stopped a later night's readers, which had [a later fix](failed-back-test-stops-readers.md).
