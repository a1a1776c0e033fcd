# One coordinator that could not start kept the cluster down

**Found by.** An independent tester.

**How it showed.** After a loss of power everywhere, m1's disk was full. The cluster stayed down until it had room, although m2 and m3 were sound.

**Cause.** `QuorumColdStart` admits exactly one majority, and ranked the members only by their disks and names. One whose every start failed kept its place.

**Fix.** Each supervisor counts the starts that ended before its daemon served, and tells the others. Running members still come first, and the next place still goes to a most advanced disk.
The other places, and ties, go to those that have failed least, so several that fail take turns. A count grows only while its member waits, and the member knows it first. So a stale count can only make another member wait.
A ZooKeeper that has failed three times is passed over even with the best disk, since it holds nothing irreplaceable. A journal never is.
An admitted member first writes and deletes 4 MiB, because on a full disk it might otherwise run and keep its place without recording anything.

| Other option | Why not |
|---|---|
| Treat a failing member as absent | The journals would wait for the operator, although its disk can be read and compared |
| Admit all three | An old disk and a lagging one could then make a majority |
| A flag in place of the count | Of two that have failed, the one that is mended might never get a turn |

**Test.** `QuorumColdStartTest`: `aMemberThatCannotStartGivesUpItsPlace` and the three that follow it.

**Cost.** A failing journal that is ahead of both others still stops the cluster, even if its extra edits were never acknowledged: nothing tells that case from an old disk beside a lagging one.
The status now names it. A supervisor of an earlier build takes no place that is given up, so a cold start in the middle of an upgrade can wait after one failed start, until that node is restarted or the upgrade is finished.
