# A query that nobody had cancelled ended with "The query was cancelled."

**Found by.** The audit of `167f65e`.

**How it showed.** A night that began while another query kept new executors busy lost a query, and did not run it again.
`NightTest.aNightOutlivesAFrozenGateway` once failed with the same message on a loaded machine, just after its executors had moved.

**Cause.** Before a layout is designed, a small job greets each executor that has yet to run a task of ours. It is cancelled if it finds no slot in five
seconds. It ran in the query's scope, and a job that fails stops its scope.

**Fix.** The greeting is submitted outside every scope (`QueryScopes.outside`). It is the only job that the engine cancels while its query is meant to go on.
That it was also the cause of the failure of `NightTest` is likely, and not proved.

**Test.** `BusyExecutorsTest`, which holds the only slot until the greeting has been given up.

**Cost.** None.
