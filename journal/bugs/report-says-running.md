# A client that had all its rows was told that its query still ran

**Found by.** A check under faults.

**How it showed.** In [a run of faults](../checks/faults-on-a-secure-cluster.md) on a crowded computer, the stock client got a whole result, called `report()`, and was given the status `running`.

**Cause.** A plain query ends here after Spark has sent its last row, and `report` waited only half a second for that.

**Fix.** If Spark has made the query's last response, `report` waits for the end, for up to a minute.

**Test.** `TrackedQueryTest.aQueryWhoseClientHasAllItsRowsIsWaitedFor` covers the wait. No test holds a real gateway between the last row and the end.

**Cost.** None.
