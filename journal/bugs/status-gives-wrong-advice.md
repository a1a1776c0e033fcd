# The status suggested formatting a cluster that had data, and misnamed a safe mode

**Found by.** Independent testers, and it was a known issue. A developer found the hidden advice.

**How it showed.** A daemon with an empty disk suggested `cluster format` whenever no leader could fill it. A safe mode that a full disk had caused was blamed on missing block reports.
The advice to mend a failing journal or accept its loss could come after the twelve problems that the text shows.

**Cause.** A daemon knows only its own disk. The supervisor had one text for every safe mode. Problems were listed by machine.

**Fix.** `ClusterStatus` suggests formatting only if every journal and NameNode answers and waits, and no machine that answers has a file system or blocks. Problems that name a command come first.
The supervisor takes a safe mode's cause from HDFS's own notice.

**Test.** The last two cases of `ClusterStatusTest`, `QuorumColdStartTest.anEmptyDiskBesideFullOnesDoesNotSuggestFormatting` and `ConfirmingNameNodeTest.theSupervisorTellsTheCauseOfASafeMode`. That enters safe mode as HDFS does on a full disk, and fills none.

**Cost.** One more request at each look at a NameNode in safe mode.
