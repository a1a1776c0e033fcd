# Two losses within seconds failed a query of our own clients

**Found by.** Two independent records of the promises, in which P19 and P39 broke.

**How it showed.** `./hypercube query`, the shell and the DB-API driver ended with `SLACK_EXHAUSTED` or `WORKERS_LOST`, although the cluster still served. The checker excused it.

**Cause.** Promise 4 forbids going on under the old estimate, and only a night started its queries again.

**Fix.** Our clients start the query again, with the night's limit of six runs. They deliver no row before the end, so none is repeated. The new run names the failed one, and `EarlierRun` gives it that run's version and lists the run in its report.
A change is sent again under its key. The driver raises the first failure of a statement that no key can repeat, such as a script.

The client could have set the session's version and restored it afterwards. But a broken connection in between would have left the session reading old rows, so the version belongs to the one request.
The gateway could have looped by itself. A stock client would then have moved rows under an estimate that it never saw.

The driver had promised never to send a statement twice. It still never does so in doubt, but row D1 of the promises now has this exception.

**Test.** `RemoteCommandsTest.aQueryThatLosesItsWorkersRunsAgainOnTheSameVersion` and `test_restarts.py`. The checker's `the_command_line_starts_a_query_again` holds every record to it.
A second reader saw that a restart would hide a run which one loss had failed, so the checker counts every earlier run as a failure too.

**Cost.** A query that itself kills executors can do so in six runs, as in a night. A load is not started again, since its upload may be gone.
