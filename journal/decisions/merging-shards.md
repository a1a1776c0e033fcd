# Merging shards

## The problem

The [standing layout](standing-layout.md) kept a table only if it had not changed at all. The day's append and the `DELETE` of the oldest day each change a ninetieth of the transfers, and each moved all of them twice.
At full size that is 12 billion rows over the network, for 67 million new ones.

## What it gains

Four local machines with 4 cores and 3 GiB for each executor, all on 16 cores of a computer at a load of about 70. The reference tables with 48 million transfers, of which the oldest day was loaded by itself, and 24 varied queries.
Between the nights a day was appended, the oldest deleted and the accounts replaced, by three commands in a row. Rows are exact, and times are rough.

| | Rows moved | Seconds of building | Executors' CPU seconds |
|---|--:|--:|--:|
| The first night's layout, in cold JVMs | 110,666,872 | 7.0 | |
| The merge of a day, the first in those JVMs | 1,065,690 | 3.1 | |
| The merge of the `DELETE` | 0 | 1.6 | |
| The accounts | 2,400,000 | 0.3 | |
| Another day, with its load | 1,067,438 | 2.1 | 13.7 |
| A rollback of that day | 0 | 1.8 | 11.6 |

The second night reported 3,465,690 `layout_rows`, which is 3.1% of the first one's. It waited 0.03 s for its layout, and its first result came after 4.4 s, against 11.4 and 21.7 s. Its command took 1.5 s more to start.
A second run, at a load of 120 and with [saved shards](saved-shards.md), had the same rows, merges of 2.5 to 3.1 s and of 13.6 and 18.3 CPU seconds, and a first result after 6.1 s against 31.5.
A merge thus costs 120 to 140 core-nanoseconds for each row of each copy. At 24 million transfers on 8 cores that would be under a second. Nothing was measured at that size, and neither was what the files' numbers cost a cold building.

## The choices

**Which copies know a row's file.** The plan was to keep the file's number in every copy, so that each drops its removed rows by itself. That is 11 to 15 bits a row in each, and one more column to send and to pack for each in every cold building.
Two shards already agree on the order of the rows that they share, for their `TwinIndex`. So only the first copy keeps the number. It sends each shard of the other copies an *edit* of that order, about a byte for each row that goes or comes.
The edit also says where the added rows lie among the kept ones, which the other copy could not have told from files' numbers.

**A shard depends on the design and the files alone.** Three things stood in the way.

- A heavy key's rows were dealt out by their place in a split, and splits are cut by the table's size and the number of cores. They now go by a hash of the file's name and the row's number in it, which Spark's Parquet reader gives for nothing.
  A hash of the row's values would have needed no number. But where few columns are laid out, a hub's rows are all equal, and a file's worth of them would have met in one shard.
- A NULL in the order column was sorted as the shard's least value, and so tied with the rows that had that value. Once those were deleted it tied with others, and a rebuilt shard had another order. NULLs now come first. We found this by reading, before any test ran.
- A dictionary numbers its strings in the order of their arrival. We left that, and the digest hashes the strings. Columns of words are packed alike whenever their values are, so their bytes are still hashed.

**Ties go by the file's number, and not by "old before new".** The simpler rule holds for appends and rewrites, whose files come last. A rollback of a `DELETE` puts files back in the middle.

**Every shard is packed again.** A day touches every shard of a large table, and a bit-packed column cannot take a row in place. A merge thus costs in proportion to the table in CPU time, and to the change only in scans and network.
It needs no sort of the kept rows, no parcels and no hash of each string. Slabs of time would have spared the packing, at k² semi-joins for k slabs, and were not built.

**Memory.** A part of the storage is now one shard of one copy, where it was all copies of a shard. Each earlier shard is let go before its successor asks for the heap. If the two layouts do not fit the heap together, the earlier one is retired
when the merge begins, and the peak is one layout, the added rows and a shard for each core. `MergedLayoutTest` merges on a heap of 1.25 times the layout without a file. With whole-shard parts the first copy would have gone to files for good.

**A loss during a merge builds from the files.** The earlier layout could be mended and merged again. But mending scans the whole table too, of a version that may have expired, and the earlier shards may be half released.

**The survey reads only the added files.** Their census is added to the earlier one, which is scaled down by the removed rows. It cannot know whose rows those were, so the whole table is surveyed again once a quarter of it has changed.
A key must pass the limit for heavy keys by a quarter before it costs a whole building.

**Executors that came since do not prevent a merge.** They did prevent a table from being kept, so the night after a machine's return built everything. The new layout now stays on the earlier one's executors, and the usual review ships shards to the others.

**A building in the background is not stopped if most of it serves the next version.** Otherwise the day's `DELETE` would stop the merge of the day's append, after that had begun to release the earlier shards.

**`layout_rows`** counts all merges since the last night, up to the rows of one building. Without that limit, a week of merges and no night would pass the estimate of the query that is charged for them.

## Found on the way

The follower analysed its tables at one version, and planned their scans later, outside that version's scope. A scan is bound to the latest version when it is planned. So an `UPDATE` that was published in between could have been laid out
under the earlier version's name, since only the number of rows is compared. We read this and did not provoke it. A layout's scans now name their files, and are planned within the version.

An earlier check had found four `ClusterLayout` objects on the driver after appends. A heap dump after seven versions had three. `LayoutCache` remembered one as displaced until it next placed a layout, and now forgets it sooner.
Another hung from a stale entry of `QueryOwner`'s weak map, which the next query clears. Neither holds shards.

The first merge gave a wrong answer, which a check found and c36e6e44 fixed. After a night that read two versions of one table, the next layout merged the version that it kept a second time. Our histories had drawn no such night.
