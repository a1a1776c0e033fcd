# Two coordinators started without the third's acknowledged loads

**Found by.** The developer who wrote [the rule for cold starts](../decisions/returning-machines.md), and who then took it for a limit.

**How it showed.** m3 was down while m1 and m2 journalled a load. All stopped, m2 got an older disk back, and only m2 and m3 started. After 20 s their journals ran, and the loaded table did not exist.

**Cause.** `QuorumColdStart` gave a missing coordinator up after a time-out, which proves nothing about its disk.

**Fix.** A journal that has no leader to catch up from must now satisfy `MissingJournals`. All coordinators have shown their disks, or a majority is known to have forgotten nothing, or the operator has run `cluster accept-loss`.
The knowledge is `JournalContinuity`: the supervisor saw its journal join a leader, and the disk has not gone back since. So a journal's process may still die beside a dead coordinator.
Both that knowledge and the operator's consent are kept in memory, and the consent serves one start. ZooKeeper holds nothing irreplaceable, and keeps its 20 s.

| Other option | Why not |
|---|---|
| Start if the two disks are equal | A disk that is restored to the moment at which the other stopped equals it |
| Mark a disk at an orderly stop | An old copy has the mark too |
| Look for blocks that are newer than the log | A rename or a revoked token makes no block, and the DataNodes may be away too |

**Test.** `MissingJournalsTest`, `JournalContinuityTest`, and `OldDisksAndSilence` in `cluster_test.py`. Its story of the old disk now keeps m1 away until ZooKeeper has given it up, and finds that no journal runs.
The same steps on the build before the fix found two journals running, and then lost the load.

**Cost.** Availability. If a coordinator does not survive a power loss, or a second coordinator's node restarts while the first is away, the cluster waits for that machine or for the operator, even if no disk is old.
Five or seven coordinators wait for all in the same way. After an accepted loss the NameNode deletes the lost loads' blocks. The operator must empty the missing machine before it returns, and nothing checks that.
