# A query that was cancelled while its rows were counted was told an estimate of 10^15

**Found by.** A tester of the clients.

**How it showed.** After Ctrl-C, the command printed a bound of 10^15 rows, and then that the query was cancelled.

**Cause.** A count that fails makes the bound 10^15, unless the query has been stopped. A cancellation ends the count's job a moment before it stops the query, so it could pass for such a failure.

**Fix.** A count that is cancelled, or under which Spark stops, ends its query with no estimate.

**Test.** `FirstEstimateTest.aCountThatIsCancelledGivesNoEstimate`.

**Cost.** None.
