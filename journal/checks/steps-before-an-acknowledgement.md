# The steps before an acknowledgement, and what makes each durable

Three losses came from assuming what HDFS does: [a deposed NameNode's commands](../bugs/deposed-namenode-deletes-blocks.md), [a repeated rename](../bugs/repeated-rename-is-acknowledged-unsaved.md) and
[a recovered close](../bugs/recovered-close-is-not-synced.md). So we followed a load, a result and a change of users through the sources of Hadoop 3.4.2, with the cluster's settings. This is reading; the tests are named in those entries.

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

## ZooKeeper

No step above calls ZooKeeper. It only elects. We followed one of its writes through the sources of ZooKeeper 3.9.4.

| Step | What makes it durable |
|---|---|
| The leader numbers the change with its epoch, and proposes it | Nothing yet |
| Each member logs it | `SyncRequestProcessor.flush` calls `FileTxnLog.commit`, which syncs the file's data, and only then passes it on to be acknowledged. We leave `forceSync` on |
| `Leader.tryToCommit` | It needs a majority's acknowledgements, and the change before it |
| The client's server applies it and replies | It comes after the commit |

| If | Then |
|---|---|
| A leader is elected | Both epochs are written to a file that is synced and renamed. The folder is not synced |
| A member joins | Before it acknowledges the leader, `Learner.syncWithLeader` syncs the snapshot or the committed changes that it was sent. Ours first empties its folder, so it gets a snapshot |
| A member takes its first snapshot, or a periodic one | Nothing is synced. With a log and no readable snapshot, `FileTxnSnapLog.restore` refuses to start, and `ZooKeeperDaemon` then empties the folder |
| A member has an empty or old disk at a cold start | It votes all the same, so ZooKeeper can forget what it acknowledged. It [may also use an epoch twice](../bugs/zookeepers-keep-different-data.md) |

So nothing that we acknowledge may rest on it.

| Its record | If that is lost or stale |
|---|---|
| The leading NameNode, and the last one, which `ActiveStandbyElector` asks to step down | Two may claim the lead. The journals' epochs decide whose changes and answers count |
| The leading master, with its workers and applications | Queries wait or fail |
| The active gateway | Two may work. A load is decided by its rename, and a night by its `EpochFence`. A gateway's epoch is at least the clock's time, so it grows although the record is lost |

## What this rests on

- HDFS does not sync the folder above a new folder of blocks or a new segment of the log, nor the rename that saves a journal's promise of an epoch. It relies on the file system to save those with the next sync, as ext4 does under `faults/run`.
- HDFS's refusal to leave safe mode over blocks that are newer than its log applies only [by chance](../bugs/accepted-loss-stays-in-safe-mode.md). It counts them only in a NameNode that is not a standby, and each starts as one.
  So if a cold start loses the end of the log, the blocks that it named are deleted.
- A journal starts a new segment every minute, and keeps up to 10,000. Keeping fewer would shorten an empty journal's return, but a NameNode with an old image needs them all, so we left that.
- A journal that runs but stays behind asks for a new segment each time that its supervisor looks. That costs segments, and loses nothing.

## The testers' leads

| Lead | Outcome |
|---|---|
| A flush may count a queued change as synced | [A bug, fixed](../bugs/edit-acknowledged-unjournalled.md) |
| An empty journal may need over 240 s for 10,000 segments | Not timed. The syncer fetches them one by one. The journal votes meanwhile, and the cluster is not called whole, so it costs only time |
| A journal that stays behind rolls the log at every look | True by reading, and harmless; see above |
| HDFS may leave safe mode over blocks from the future | True by reading; see above. Only an accepted loss leads there, and [their numbers are not used again](../bugs/given-up-coordinator-returns.md) |
| A leader's image that is damaged strands an empty NameNode | Not run. By reading, it [stays unnoticed](../bugs/full-disk-leaves-namenode-without-images.md) until a restart or a checkpoint |
| A pin is shared across a restore | [A bug, fixed](../bugs/restored-file-not-verified.md) |
| Two nights share a pin | [A bug, fixed](../bugs/two-nights-share-a-pin.md) |
| A local copy of a migrated store is read whole at each scan | [A bug, fixed](../bugs/migration-trusts-one-copy.md) |
| A lost newest manifest goes unnoticed | [A bug, fixed](../bugs/lost-manifest.md) |
| Racing or killed migrations, failing disks, and leases | `SavedStoresTest` and `FailingDiskTest` try them at every step, and `LeasesTest` a lapse |
| Iceberg and Parquet were not read against their sources | Still so |
