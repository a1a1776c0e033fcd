# No NameNode led again after their port was changed

**Found by.** A tester of the operator's tools.

**How it showed.** A cluster was stopped, given another `port.namenode`, and started. It never became ready. With the old file it came back, and nothing was lost.

**Cause.** ZooKeeper keeps the last leader's name, host and port, so that the next one can ask it to step down. HDFS's failover controller refuses to lead if that name now has another address. A change of `addresses` or `namenodes` has the same effect.

**Fix.** `FailoverControllerMain` deletes a record that does not match the cluster file before it starts the controller. The journals shut a former leader out whether or not it was asked.

**Test.** `FullRestarts` in `cluster_test.py`.

**Cost.** A failover controller opens one more session with ZooKeeper when it starts. While machines disagree about the NameNodes' addresses, a deposed leader may not be asked to step down, just as when it is cut off.
