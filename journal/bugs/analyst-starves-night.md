# An analyst's long tasks could keep a night from running at all

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** An analyst's endless query had a task on every core, and the operator's night waited for up to twelve hours. The cores of one executor can be
enough, since a join waits for a slot there rather than put more rows on another executor than its retry budget covers.

**Cause.** Spark's fair scheduler shares the cores only as tasks end.

**Fix.** If an operator's night has jobs, and for `workerWait` none of them completes a task or runs one that does any work, `StarvationGuard` stops the analyst's query that holds most
cores, with `LIMIT_REACHED`. Then the wait begins again. Killing only the tasks was rejected: they would take the cores back between two of the night's jobs.

**Test.** `test_crowd.py`.

**Cost.** An analyst's honest query whose tasks hold the cores for over a minute may be refused during a night. A night that still gets a few cores is slow, and stops nobody.
