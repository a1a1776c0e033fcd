# An early block, or a join under an RDD's `coalesce`, could exhaust its retry budget

**Found by.** The check under faults, and a tester who read the fix for [a loss after a long wait](loss-after-a-long-wait.md).

**How it showed.** Two long chains of joins failed with `SLACK_EXHAUSTED` in an early block, while machines were lost one at a time. Under `coalesce(1)` on a join's RDD, one loss was enough.

**Cause.** The budget is half of the rows, and relies on the scheduler to give no executor more. Under `coalesce` one task reads every partition, and the scheduler has no say.
The chains' logs are gone. They met [an accusation](accusation-with-small-cells.md), or two losses, which an early block invites because its output is needed until the chain ends.

**Fix.** On a cluster, the estimate of a block that is read as an RDD, or that comes before its query's last round, pays for fetching every row twice. The scheduler plans without that reserve,
and spends it only where the join would otherwise fail.

Of 600 simulated rounds on three or five machines that lost two of them, 436 were exhausted before, and 79 are now. All but one of those had a single machine left. Covering every second loss
would take an estimate of five thirds of the rows, and only one loss is promised.

**Test.** `OverlappingReadersTest.oneTaskMayReadAllPartitionsAndBeLost`, `OneLostMachineTest.anEarlyBlockMostlySurvivesASecondLoss`, and the two tests in `ChangingExecutorsTest` that can afford to fetch every row twice.

**Cost.** Those blocks' estimates are a third above what a calm run ships. A query with several rounds had a bound already. A query of one round that is not read as an RDD keeps its estimate.
