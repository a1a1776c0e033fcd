# A frozen NameNode was replaced after 30 s, and not after 10 to 15

**Found by.** A tester of the operator's tools.

**How it showed.** The leading NameNode was frozen on a machine that lived. The other led after 32 to 34 s, which left the gateways only seconds short of stopping their queries.

**Cause.** Hadoop's failover controller noticed after 10 s, and then waited 20 s for the frozen NameNode's thread dump before it gave way.

**Fix.** That dump is turned off. The tester's script then saw the other lead after 12, 13 and 14 s.

**Test.** `HdfsSettingsTest`, which checks only the setting.

**Cost.** The controller's log has no thread dump of a NameNode that hangs.
