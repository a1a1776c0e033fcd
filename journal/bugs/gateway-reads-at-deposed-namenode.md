# On another site's HDFS, a gateway accepted a revoked token and missed results

**Found by.** A developer, by reading. Another reproduced it in a test.

**How it showed.** The gateway's client was at a NameNode that was deposed and not fenced. A token that had been revoked under the successor still worked, and a night's log and results were missing.

**Cause.** Only the store used [`ConfirmedReads`](foreign-hdfs-deposed-namenode.md).

**Fix.** `GatewayFiles` confirms each read, listing and deletion of users, nights, results and uploads.

**Test.** `StaleGatewayReadsTest`.

**Cost.** Only on another site's nameservice. Each such call takes two more, of which one is journalled. A secure gateway lists its users each second, which makes two changes a second.
In safe mode the calls wait 20 s and fail, as finding the latest version already did, and after a minute only `admin` gets in. Nothing was timed.
