# A store that was copied without its dot files answered wrongly after damage

**Found by.** The audit of `db1bdbe5`.

**How it showed.** With the `.crc` files gone, two changed bytes of a footer turned microseconds into milliseconds, and the answer was marked complete.

**Cause.** Nothing recorded that a file should have checksums, so one that had lost them looked like one from a build that made none. Hadoop's tools and HDFS had the opposite fault:
they make checksums anew from whatever bytes they copy.

**Fix.** A snapshot's metadata file holds a checksum of itself and of every file that it needs (`SnapshotSeal`). Readers still verify chunks against the disk's own checksums. Before a scan,
those are added up and held against the snapshot's, which needs no read of the data, since the CRCs of parts give the CRC of the whole at any size of chunk. A local disk uses CRC-32
and HDFS CRC-32C, so a load records both. On HDFS it also records the inode, and the DataNodes are asked only about copies: that call would make planning wait for a paused DataNode.
`ChecksumMigration` seals the snapshots of earlier builds.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Visible checksum files | They can still be lost, and an earlier build's `expire` deletes them as orphans |
| Checksums inside each Parquet file | The migration would rewrite all data, and change the lengths that Iceberg's lists record |
| Every chunk's checksum in the snapshot | A thousandth of the table's size, written again by each append |
| A second format of manifest | Earlier builds that are still running would call the store damaged |
| Two CRCs of each whole file in the snapshot | |

**What the migration must not do.** A file that fails its `.crc` gets the checksum that the `.crc` adds up to. Leaving it without one would let a later copy without dot files adopt the damage.
A file without a `.crc` that is visibly damaged gets none, or the sound file could never be restored. One that is adopted stays marked, and its statistics skip nothing, or
[an older bug](old-statistics-skip-rows.md) would return. Well-formed damage from before the adoption stays invisible, because nothing recorded what those bytes were.

**A mistake.** The first draft wrote a seal that it could not parse, because Jackson took `isKnown` for a field. As a migration, that would have closed sound stores. A seal is now read back before it is written.

**Test.** `DamagedStoreTest`, and `SavedStoresTest` over stores that the builds of `cf07cd8`, `db1bdbe5` and `0ecb4f61` wrote.
Once, outside the suite, we killed a migration twice with `kill -9`, ran it beside a query of `db1bdbe5` and an append of `cf07cd8`, upgraded a local cluster, and read stores in read-only folders. All answers were right.

**Cost.** Measured on 20 million transfers, 369 MB in six files, on a busy computer. The check before a scan takes 114 ms the first time in a process, and 0.3 to 0.7 ms afterwards.
The query that migrated took 3.7 s, and other first queries 3.2 to 5.7 s. These are the median seconds of a scan of three columns; the builds also differ in Spark's patch version.

| | `db1bdbe5` | With the fix |
|---|---|---|
| In turn, on four cores | 0.76, 1.21, 0.90, 0.83, 0.91, 0.75 | 0.81, 1.41, 1.07, 1.26, 0.83, 0.77 |
| At the same time, on two cores each, so that both meet the same noise | 1.24, 1.68, 1.50, 2.14 | 1.15, 1.81, 1.35, 2.18 |

On HDFS, a scan costs one more call to the NameNode, and a file one more when it is written and when a process first reads it. That was not timed, and nor were loads.
