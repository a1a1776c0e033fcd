# A user who may write nowhere believed a leader that lagged behind a standby

**Found by.** A developer. It is a part of a known issue, of which [the rest remained](unproven-namenode-is-believed.md).

**How it showed.** On another site's unfenced HDFS, a successor made a file and became a standby again. The deposed NameNode's listing lacked the file, and was believed.

**Cause.** `NameNodeStates` asked only who claims to lead.

**Fix.** With `dfs.namenode.state.context.enabled`, which observer reads need, each reply has the number of the NameNode's last change. The client refuses if any is later than the leader's.
It asks the leader last, so a true leader is never behind. The setting is off by default, and nothing changes then.

**Test.** `UnfencedNameNodeTest.andWhileAStandbyTellsOfLaterChangesThanTheLeader`.

**Cost.** One more call at each confirmation, for such a user at such a site.

**Since then.** This check and its tests are gone, since [such a user is refused](unproven-namenode-is-believed.md) unless the HDFS is declared fenced.
