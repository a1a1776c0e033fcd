# After a failover, a half-written copy was never replaced

**Found by.** A tester of the operator's tools.

**How it showed.** On three storage machines a DataNode died in a write, which succeeded, and the leading NameNode was lost just afterwards. Nothing was lost, but in two tries of six a block stayed at two copies, and the cluster did not become whole.

**Cause.** We read this from the logs. The returning DataNode listed its copies to a standby that had not yet heard of the block's new generation stamp. That NameNode later dropped the copy without having it deleted,
so the DataNode refused every new one. Its next full list was due in six hours.

**Fix.** A DataNode lists all its copies every minute, or every 13 minutes among 1,000 machines. HDFS then has the old copy deleted.
Another tester made 11 tries with the fix. Each was whole within a minute, and the logs of two show the periodic report finding the forgotten copy.

**Test.** `HdfsSettingsTest`, which checks only the setting, since we cannot force the order of events.

**Cost.** The NameNodes read many more full reports, which was not timed.
