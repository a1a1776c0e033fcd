# A deposed gateway's new folder could appear late

**Found by.** The developers, when they [fenced versions](deposed-gateway-saves-late.md).

**How it showed.** A `df.write` to a new folder stalled between its look for a successor and its one rename. A client found no folder at the new gateway, and the folder then appeared. An append that it sent again was doubled.

**Cause.** The look was a check and no fence. A write to an existing folder has markers in place by then, but a new folder has none.

**Fix.** The write first notes its draft in the store. A gateway that takes over discards each noted draft before it serves, by one rename that races with the writer's (`NewFolderFence`).

Publishing the folder with a marker in it would need no note. But every crash would then leave an unreadable folder, where it now leaves none.

**Test.** `InterruptedWritesTest.aNewFolderAppearsBeforeATakeoverOrNever` puts a takeover before each step.

**Cost.** A small file is written and deleted for each new folder.

**Limits.** A draft on another disk that the successor cannot reach is logged and left.
