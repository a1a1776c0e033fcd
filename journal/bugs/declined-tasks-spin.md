# A query whose retry budget was spent started tasks for ever

**Found by.** An independent tester, who tried the recovery of stored rows.

**How it showed.** All four executors were killed late in a join over a stored `row_number()`. After 75 s the query had declined 15,337 tasks and given no reply.

**Cause.** A spent budget fails each task with the last error that a task has met. A task that waited for stored rows had been declined, and Spark does not count that error as a failure.

**Fix.** The driver keeps no error that Spark would not count.

**Test.** `RepeatedLossesTest.aSpentBudgetFailsItsTasksAlthoughTheLastOneWasOnlyDeclined`.

**Cost.** None. Such a query ends with `SLACK_EXHAUSTED`.
