# A healthy gateway was killed a minute after a cut had healed

**Found by.** The check under faults.

**How it showed.** After a cut of 270 s, a machine's worker and gateway were replaced, as they should be. 69 s after the cut had healed the master removed the new ones too.

**Cause.** Spark reports a lost connection by the address at which the other end listened, and its master removes whatever has that address.
The connections of the old processes failed late, when the new ones had registered at the same addresses.

**Fix.** `SteadyMaster` ignores such a report while the connection on which the worker or driver registered is open. A driver that registers on another
connection replaces the one at its address, since Spark would otherwise ignore it for as long as the old connection stays open.

**Test.** `SteadyMasterTest`. In the run that [showed it](request-hangs-at-cut-off-gateway.md), repeated once, each was replaced only once.

**Cost.** None. A master that has just taken the lead does not know the connections of those that it has read from ZooKeeper, and treats them as before.
