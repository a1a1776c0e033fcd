# A coordinator that had been given up stopped the cluster when it returned

**Found by.** The developer of [`accept-loss`](cold-start-forgets-loads.md) noted that nothing checked the returning disk. Another developer then tried it.

**How it showed.** m2 and m3 got old disks back, m1 was given up, and a load was acknowledged. After `down` and `up`, with m1's own disk, no master led for the five minutes that `up` waits.

**Cause.** The survivors use the lost history's numbers again, and nothing tells the two histories apart. The outage was seen. These paths come from reading.

| What m1 brings back | What it can do |
|---|---|
| ZooKeeper's data | It has other records under the same numbers, which would explain the missing master |
| Its journal | A higher epoch makes it the most advanced at a cold start, and the syncers copy its segments. Either can undo later loads |
| Its NameNode's image | Without a leader it starts from that image, and applies the other history's log to it |
| Its blocks | A new block can have a lost one's number and stamp. That holds for any DataNode that was away |

**Fix.** A journal that starts by the operator's consent first syncs a record of the loss (`AcceptedLosses`), which the coordinators pass on to each other. A journal, a NameNode or a leaderless ZooKeeper starts only when a majority has told it
their records. If a new one names its machine, it sets its folder aside. One that is running is killed first. Each leading NameNode also numbers its blocks from the clock's time on.

Two wrong pieces of advice are gone as well, since consent now has consequences.

- After one cut link, a restarted coordinator advised giving up a healthy leader. It now asks whom the others reach, says to mend the link, and accepts no loss.
- If a survivor's disk was empty, the command said that the cluster was starting, which it never did. Only disks with data now count towards the majority that may accept a loss.

**Test.** `GivenUpCoordinator` in `cluster_test.py`, `AcceptedLossesTest`, two cases of `MissingJournalsTest`, and `ConfirmingNameNodeTest.aLeaderGivesNoBlockANumberThatALostPartOfTheLogMayHaveUsed`.
The cut link and the empty survivor were not run on a real cluster.

**Cost.** One more request between coordinators at each look at a journal, and one more journalled change at a takeover. The folders that are set aside stay until the operator deletes them.
Block numbers are fresh only if the new leader's clock is later than the lost leader's was at its takeover. Losses that an earlier build accepted have no record. A machine that kept running needed [a fix of its own](given-up-coordinator-keeps-running.md).
