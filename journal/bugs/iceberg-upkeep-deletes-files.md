# Iceberg's upkeep deleted the store's files

**Found by.** An independent tester.

**How it showed.** After `register_table` on a snapshot, `remove_orphan_files` with its defaults deleted the load's snapshots and another table's rows.

**Cause.** Iceberg takes a table for the only owner of its location and its files, unless it has `gc.enabled=false`. A snapshot shares both.

**Fix.** Sealing a snapshot sets that property. The migration that seals old snapshots, which each `expire` and `backup` runs, now also seals those that lack it. A query does not start it, because a repeated restore or takeover compares the store with its source byte for byte. A table that was registered earlier and has since been committed to has metadata of its own, which we cannot reach.

**Test.** `IcebergUpkeepTest`.

**Cost.** The first `expire` or `backup` rewrites the metadata file of each unexpired snapshot.
