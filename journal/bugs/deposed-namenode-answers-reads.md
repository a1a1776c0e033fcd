# A deposed NameNode answered reads, and `expire` deleted an acknowledged load

**Found by.** Reading the known issue `deposed-namenode-hides-a-file` for what a second fault could add, and then showing each case on five machines.

**How it showed.** The leader was cut off, a load was acknowledged under its successor, and the cut healed while a gateway's connection to the successor lost packets. The gateway went back to the deposed NameNode for a call or two. `expire` then deleted the load for good, or a query read the version before it. With a paused failover controller, a load was acknowledged with one of its two input files.

**Cause.** The journals shut out a deposed NameNode's writes, but it answers reads from its memory until it next writes. So does a write that finds nothing to change: deleting a token's file that it had never heard of returned false, and the token would have lived on. `catchUp` proved only that the NameNode of that one call led.

The store made it worse in two places. The collector deleted a whole folder when a listing showed no needed file in it, which is true of an empty listing. A load that did not find its own manifest deleted its files, or published them a second time.

**Fix.** `ConfirmingNameNode` has [the journals confirm every call](../decisions/confirming-the-lead.md). That covers the listing of a load's input and the list of users, whose code is unchanged. The collector deletes a folder only if no version names a file under it. A load that has tried to publish deletes its files only after reading a rival's manifest, and otherwise leaves them to the collector.

**Test.** `ConfirmingNameNodeTest`, of which four cases in five fail with HDFS's own NameNode; the fifth is an orderly hand-over. `StaleDiskTest`, whose three cases each ended in `CORRUPT_STORE` before. `LeaderTermTest` covers a pause. The known issue's case moved from `HdfsDiskTest` to `ConfirmingNameNodeTest`, since the store's tests run HDFS's own NameNode.

**Cost.** One round trip to the journals in each call. An HDFS that is not ours must fence its NameNodes itself.

**Since then.** The reproduction on five machines stopped striking. It lost the packets that held a manifest's or a folder's name, and a secure cluster now encrypts them. With `secure = false` it strikes again, and all three cases hold.
`ReturningClientTest` needs no timing: every call goes to the deposed NameNode first, for the latest version, a load's input and a load's folder. With a stock NameNode every answer is stale, and with ours none is.
`faults/run deposed` has real loads, queries and expiry, and resets connections whatever their bytes are.
