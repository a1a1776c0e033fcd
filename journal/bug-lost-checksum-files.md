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
[an older bug](bug-old-statistics-skip-rows.md) would return. Well-formed damage from before the adoption stays invisible, because nothing recorded what those bytes were.

**A mistake.** The first draft wrote a seal that it could not parse, because Jackson took `isKnown` for a field. As a migration, that would have closed sound stores. A seal is now read back before it is written.

**Test.** `DamagedStoreTest`, and `SavedStoresTest` over stores that the builds of `cf07cd8` and `db1bdbe5` wrote.
