# Saved shards

## The problem

Executors end with their gateway, so a takeover or a restart laid all tables out again. The embedded engine did so for every night.

## What it gains

The reference tables with 48 million transfers, on 16 cores of a computer at a load of about 120. Each figure is of one run. Rows are exact, CPU times rough, and wall times very rough.

| Four local machines, from the active gateway's death until `lay_out` answered | Folders deleted | From the files |
|---|--:|--:|
| Seconds | 34.6 | 11.1 |
| Of those, building | 18.3 | 1.25 |
| The new executors' CPU seconds, with their start | 117 | 18 |
| Rows moved | 110,666,088 | 0 |

| An embedded night of five queries, in the order of the runs | Rows moved | CPU seconds | Wall seconds |
|---|--:|--:|--:|
| The first, which writes 1.9 GB | 95,200,398 | 99 | 58 |
| The same again | 0 | 47 | 44 |
| After a day was appended | 1,065,690 | 71 | 44 |
| The same with the folder deleted | 96,266,088 | 89 | 38 |

The embedded runs had under three cores' time, so their wall times say nothing. Each pair had the same numbers of result rows. What writing costs a night was not measured by itself. It is one thread, which copies the layout once and syncs nothing.

## The choices

**A name for everything that the bytes depend on.** Once a shard depends only on the design and the files ([merging shards](merging-shards.md)), a saved table can be named by a hash of its files' names, its columns, keys and order, the number of shards, the heavy keys,
the engine's jars, and the checksum of all its shards. Each piece of a file has a checksum that covers the file's name. So no file is ever out of date: it is either wanted by that name or not. After attaching, the driver adds the shards' checksums up again, with those that had to be built.

**No manifest in the store.** The plan had one, with each shard's digest. It would have needed its own protection against being stale or foreign, and the layout's code knows no store. The description lies beside the shards on three machines, and is written again after a loss.

**Java's serialisation, and no explicit format.** Shards already travel that way between executors. A format of our own would be a second description of eight classes, and would have to stay in step with how keys are hashed. With the jars in the name, an upgrade simply builds once.
Nothing is deserialised before its checksum has passed, and only classes on a short list.

**Attaching is a merge of nothing.** A saved table is an earlier version like one on the heap, so the same code finds the files that were added and removed, and the saved census spares the survey. A missing shard of an unchanged table is built as after a loss.
A changed table needs all its shards, since the earlier version's files may have expired.

**Shards stay where their files are,** even if that is uneven or leaves an executor out. Dealing them evenly would make some of them missing, and one missing shard costs a scan of the table. The usual review evens them out later.

**The old files go before the new ones are written.** That halves the disk that it needs. A death in those seconds costs one building.

**Benchmarks delete the folders** before an embedded night and before they start a local cluster. Otherwise their cold nights would have become warm unnoticed.

## Not done

- A machine that dies with the gateway takes its shards with it, and the tables are then read for those. No shard is saved twice.
- A lone query of the embedded engine attaches nothing. Reading all shards would cost more than most such queries.
- The fault harness's layouts are under the size that is saved, so it neither strikes an attaching nor damages these files.
- A disk that reads more slowly than the cluster builds is not noticed.
