# A coordinator that was given up while it ran replaced the survivors' log

**Found by.** A developer, by reading. Another reproduced it on a local cluster.

**How it showed.** m1 was frozen, m2 and m3 got old disks back, and m1 was given up. Then m1's journal was woken without its supervisor, and the leading NameNode was killed.
The next one died with `Decided to synchronize log to startTxId: 71`, and the cluster ended up with the history that had been given up. Any load since the loss would have been undone; in that run [another bug](accepted-loss-stays-in-safe-mode.md) had allowed none.

**Cause.** Only the machine's own supervisor stopped its daemons. Until then HDFS took its journal for the most advanced. Its NameNode could also hold an epoch as high as the new leader's.

**Fix.** Each use of `accept-loss` has an id, from which the survivors derive a new name for the log (`LogName`). A journal serves its folder under one name, and answers to any other that it is not formatted.
A journal or a NameNode that was running is restarted under the new name, and needs no second consent.

| Other option | Why not |
|---|---|
| Raise the survivors' epoch | It shuts the old NameNode out, but a recovery goes by the highest segment first |
| Stop a journal whose supervisor is out of touch | A machine that was frozen may not know that time has passed |

**Test.** `LogNameTest`, and `MissingJournalsTest.aJournalThatRanThroughALossNeedsNoSecondConsent`. The story above was run again on a local cluster, which kept the load that followed the loss. It is not in the suite.

**Cost.** One restart of each journal and NameNode that runs when a loss is accepted. The command and the nodes must all have this fix. A NameNode on a machine that is no coordinator asks the coordinators at each look, so its status is up to 2.5 s late while one is silent.
