# The steps before an acknowledgement, and what makes each durable

Three losses came from assuming what HDFS does: [a deposed NameNode's commands](bug-deposed-namenode-deletes-blocks.md), [a repeated rename](bug-repeated-rename-is-acknowledged-unsaved.md) and
[a recovered close](bug-recovered-close-is-not-synced.md). So we followed a load, a result and a change of users through the sources of Hadoop 3.4.2, with the cluster's settings. This is reading; the tests are named in those entries.

## A change of the file tree

| Step | What makes it durable |
|---|---|
| The call arrives | `ConfirmingNameNode` has a majority of the journals confirm the lead |
| `FSNamesystem` changes its memory under the lock, and `FSEditLog.logEdit` numbers and buffers the change | Nothing yet. Whoever sees it now has their reply held by `DurableReplies` |
| `logSync`, in the caller's own thread | `Journal.journal` checks the epoch and syncs, on a majority. It skips the sync only for changes that a majority already has. A failure ends the NameNode |
| The retry cache is marked, and the reply is sent | Both come after the sync |

| If | Then |
|---|---|
| The call is repeated at the same NameNode | A call that the cache serves waits for the first one's mark. Any other runs again, and is held until what it saw is journalled |
| It is repeated at the successor | That has recovered the log from a majority and filled its cache from it. It answers from the cache, or makes the change itself |
| The change deletes blocks | They are queued for deletion after the sync, and a DataNode's commands wait for the log too |

## A file

| Step | What makes it durable |
|---|---|
| `create`, and `addBlock` for each block | Changes of the file tree |
| Packets go down the pipeline | Nothing. Their acknowledgements promise no sync |
| The empty packet that closes the block | Each DataNode syncs both files, moves them into `finalized` and syncs both folders (`BlockReceiver.finalizeBlock`), and only then acknowledges and tells the NameNodes |
| `complete` | A change of the file tree. It is refused until two DataNodes have reported every block as finished, with its present stamp |
| `VerifiedOutput` compares the file's length | It catches a `close` that returned although bytes were lost |

| If | Then |
|---|---|
| The pipeline breaks before the last packet | The new stamp is journalled before it is used. `recoverRbw` renames the copies without a sync, but the ordinary close follows |
| It breaks at the last packet | `recoverClose`, which `SyncingDataset` follows with a sync, before the DataNode answers. `updatePipeline` is a change of the file tree |
| A DataNode joins the pipeline, or a block is copied anew | The copy ends with one of those two closes |
| The writer dies | Nothing was acknowledged. `SyncingDataset` syncs the lease recovery all the same |
| The NameNode fails over | DataNodes report to both. The successor refuses `complete` until it has two reports itself |

## The three requests

| Request | Its steps, each of which has ended before the next begins |
|---|---|
| A load | Its folders are made. Its data files and snapshots are written, and then its manifest in `drafts`. One rename moves that into `versions`. If the rename fails, the draft's folder is deleted, and `versions` then tells the outcome |
| A result | Its parts are written and renamed into a draft, and then its report. The draft's listing is compared with the report. One rename publishes the folder; a night's goes through its owner's token |
| A new user or limit | A hidden file is written, and renamed over the old one |
| A revoked user | One `delete`. A deposed NameNode that lacks the file cannot answer it |

ZooKeeper holds none of these. It only elects a NameNode and a master, and a wrong election is safe, since the journals' epochs decide whose changes count. We did not read its sources.

## What this rests on

- HDFS does not sync the folder above a new folder of blocks or a new segment of the log, nor the rename that saves a journal's promise of an epoch. It relies on the file system to save those with the next sync, as ext4 does under `faults/run`.
- HDFS's refusal to leave safe mode over blocks that are newer than its log never applies here. It counts them only in a NameNode that is not a standby, and each starts as one.
  So if a cold start loses the end of the log, the blocks that it named are deleted.
- A journal starts a new segment every minute, and keeps up to 10,000. Keeping fewer would shorten an empty journal's return, but a NameNode with an old image needs them all, so we left that.
- A journal that runs but stays behind asks for a new segment each time that its supervisor looks. That costs segments, and loses nothing.
