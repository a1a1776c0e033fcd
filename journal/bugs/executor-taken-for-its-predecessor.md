# A new executor could be taken for a lost one

**By its id.** [A check](../checks/warm-up-damage-and-pauses.md) saw a master that had taken over give out a lost executor's id, twice. Spark counts on from the highest id that is alive.
A fixed jump would repeat itself after two takeovers that each lose the newest executor, and the masters' clocks may differ. So each master that inherits applications stores its number in ZooKeeper, and begins at 100,000 times that.

**By its port.** [Another check](../checks/moments-of-a-wide-job.md) read that a successor on a peer's port takes a second copy, which is then recorded under the lost peer's id.
Now the sender asks the driver after a copy whether that peer lives, and otherwise tries the next. It does not ask within a second of the last copy to that peer, since no executor starts so quickly. So a busy night seldom asks.

**Tests.** `SteadyMasterTest.noLeaderGivesAnExecutorTheIdOfALostOne` and `ReplicatedRddTest.rowsGetASecondCopyOnAnExecutorThatHasJustCome`.
