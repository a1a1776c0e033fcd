# A load from an HDFS in safe mode failed with "Cannot set times"

**Found by.** An independent tester.

**How it showed.** A load from another site's nameservice in safe mode exited with 3 and `Cannot set times /`. It used to load.

**Cause.** Only [a journalled change](foreign-hdfs-deposed-namenode.md) proves that a NameNode leads, and safe mode allows none.

**Fix.** The refusal stays, since a deposed NameNode in safe mode would hide input. Its message now gives the cause and the way out: a URL with the leader's host and port.

**Test.** `UnfencedNameNodeTest.aLoadThatSafeModeRefusesNamesAUrlThatWorks`.

**Cost.** None beyond the refusal.
