# Two overwrites at once left an empty folder

**Found by.** An independent tester, who tried the overwrite that keeps the previous result until its own is complete.

**How it showed.** Ten of twelve races on HDFS left no rows, and in five of those one write reported success.

**Cause.** As it committed, each write deleted everything but its own staging folder, and so the other's.

**Fix.** A commit deletes no staging folder. A write publishes only after it has deleted, so at most one of two can delete the other's files. Both could still succeed, until [a later fix](two-writes-keep-both.md).

A slow overwrite that a quick one had stopped also deleted the quick one's confirmed result, and then failed. Its retried tasks had made its files anew. So a commit now first looks for the folder that only its job's start makes.

**Test.** `RepeatedWritesTest.anOverwriteLeavesTheStagedFilesOfOneThatBeganLater` and `anOverwriteThatALaterOneHasStoppedDeletesNothing`.

**Cost.** None.
