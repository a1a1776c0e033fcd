# Members of ZooKeeper kept different data under the same numbers

**Found by.** A developer, by reading. Another reproduced it in a test.

**How it showed.** Two members whose disks had different records under one transaction number formed a quorum, and each went on serving its own. It was not seen on a whole cluster.

**Cause.** An old disk and a member that has missed an election can use an epoch again. A leader sends nothing to a follower whose last number equals its own.

**Fix.** Every follower takes the leader's whole snapshot (`forceSnapshotSync`), as a returning member already did. ZooKeeper logs a warning for that setting, which is meant for its tests.
Taking each epoch from the clock was rejected, because a member with a raised epoch can never join a leader that was elected meanwhile.

**Test.** `ZooKeeperSettingsTest`.

**Cost.** Each follower receives and syncs a snapshot at each election. It holds only the leaders and the workers. Nothing was timed.
