# After `accept-loss` the NameNode could stay in safe mode for ever

**Found by.** A developer, on a local cluster, while reproducing another bug.

**How it showed.** Three loads were given up with m1. The cluster took no load in the five minutes that followed, and its status blamed missing block reports.

**Cause.** A NameNode that leads before its DataNodes have reported counts the blocks that are newer than its log. It then leaves safe mode only by force. We had believed that it never counts them, since it starts as a standby.

**Fix.** The supervisor uses force if it has learnt of an accepted loss since its node started. Otherwise the refusal may be protecting loads, so it stays, and the status gives its cause.

**Test.** `SafeModeTimeoutTest`.

**Cost.** Such a start takes 10 s longer than another. A restart within those seconds needed [a fix of its own](restart-forgets-accepted-loss.md).
