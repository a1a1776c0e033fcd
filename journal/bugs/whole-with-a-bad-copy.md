# A cluster was whole although a copy was known to be damaged, or had lost a file

**Found by.** An independent tester. It was a known issue.

**How it showed.** A reader reported a damaged copy, the NameNode restarted before the repair, and the copy counted as good again. A copy without its `.meta` file counted until somebody read it, or for up to six hours.

**Cause.** HDFS keeps reports of damage in the leader's memory. A DataNode lists its copies from memory too.

**Fix.** A report is answered only once it is journalled, as an empty folder in `/.damaged-copies` (`DamageReports`). A leader reads each such copy that it counts as good, and either drops the report or marks the copy (`DoubtedReplicas`).
Until then the supervisor counts it as lacking. With each list of its blocks, a DataNode looks on another thread whether both files of each copy are there (`LostFileDetector`).
[Rot that nobody has read](hdfs-bugs-left-open.md#rot-that-nobody-has-read) cannot be known.

**Test.** `aRestartedNameNodeRemembersDamage` and `aCopyThatHasLostItsChecksumsIsReplacedThoughNobodyReadsIt`, in `DamagedReplicaRemoverTest`. The first used to expect two good copies just after the restart, which a quick repair would also fail.
It now requires that the copy's bytes are right as soon as three copies count and none is in doubt.

**Cost.** A journalled change for each report, and one more read of a copy that is replaced on the same machine, which delays *whole* by up to 3 s. Two look-ups on the disk for each copy at each list. Neither was timed.
