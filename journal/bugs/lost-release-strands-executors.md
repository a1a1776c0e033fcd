# A change of master during a release stranded executors, and queries hung

**Found by.** The last check under faults, in `strike --seed 81002`.

**How it showed.** One ZooKeeper was killed, and the master changed while one gateway was giving two executors to the other. From then on joins at the first never ended, and the second got no executor, although the cluster was whole.
All went on once those two executors had been killed by hand.

**Cause.** Spark marks a released executor as about to go, and asks the master once. That request was lost. The executors lived on, were given no task, and were left out of every later release. Our scheduler kept declining tasks in their favour.

**Fix.** Every three seconds, when `ExecutorPool` repeats its limit to the master, it also asks again for the end of each executor that has that mark.

**Test.** `SparkMasterClientTest` sets the mark as a lost request leaves it. It fails if the release is not repeated. It does not cover the call in `ExecutorPool`.

**Cost.** None.
