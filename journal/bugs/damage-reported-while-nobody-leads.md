# A report of damage was lost if no NameNode led

**Found by.** A developer, by reading. Another reproduced it in a test.

**How it showed.** A copy was reported as damaged while both NameNodes were standbys. The next leader knew nothing of it.

**Cause.** A standby refuses the report. A DataNode then drops it at once, and a reader after its last try.

**Fix.** A standby keeps the last 10,000 copies that were reported to it, and journals them when it takes the lead. It then reads each, as it does every recorded report.
A report is still lost with its holders' memory: if a reader reaches no NameNode at all, or the next leader restarts first. That damage is then [as unknown as before the read](hdfs-bugs-left-open.md#rot-that-nobody-has-read).

**Test.** `ConfirmingRpcServerTest.damageThatIsReportedWhileNobodyLeadsReachesTheNextLeader`.

**Cost.** DataNodes report to the standby too, so a takeover may read copies that were mended long ago. Nothing was timed.
