# A query failed because executors came to its gateway

**Found by.** A tester who read the fix for the first estimate.

**How it showed.** A left join started on one executor of four, and the others came before its broadcast. It failed with `SLACK_EXHAUSTED`, "since the cluster has grown".

**Cause.** The bound reckoned with the executors that the gateway held at that moment. But executors move between gateways on demand, and a query does not wait long for them.

**Fix.** `MostCopies` reckons with all the machines that the gateway has been told of.

**Test.** `ChangingExecutorsTest.aBoundAllowsForTheExecutorsThatAnotherGatewayHolds`.

**Cost.** A bound is no lower for a gateway that holds only a part of the cluster.
