# On another site's HDFS, a block that a recovery closed was not synced

**Found by.** The developer who fixed [the same on our own HDFS](recovered-close-is-not-synced.md), and who then took it for a limit.

**How it showed.** In a test on stock DataNodes, one connection broke as a block closed. `close` returned, and no copy had been synced under its new stamp.

**Cause.** `recoverClose` syncs nothing. Also, results were created without `SYNC_BLOCK`, so there even an ordinary close synced them only if the site had set `synconclose`.

**Fix.** `SyncedOutput` sets that flag. Before a block's last byte, or the file's end, it flushes and asks the NameNode for the block's stamp. If a stamp differs once the file is closed, it copies the file to a local
temporary file and writes it again under the same name. After three such rewrites it fails. The store's files and all that `VerifiedHdfs` creates go through it. Appends do not, since only uploads use them.

| Other option | Why not |
|---|---|
| `hsync` before the close | It syncs the copy under the old stamp, which the NameNode then refuses |
| Append nothing and close again | It reaches only a last block that is not full |

**Test.** `RecoveredCloseTest` breaks the close of a first block, of a last one, and of every attempt. It watches the DataNodes' syncs, and cuts no power.

**Cost.** Only on another site's HDFS: a flush and up to two calls to the NameNode for each block, two more calls for each file, and syncs for results. A rewrite needs local room for the file. Nothing was timed.
