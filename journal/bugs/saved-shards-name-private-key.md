# Saved shards could name a key of an analyst's table, and wait for a disk for ever

**Found by.** [A check of saved shards](../checks/saved-shards.md), by reading.

**Cause.** Only public tables are saved, but each description lists the layout's heavy keys, which any of its tables may give. A later layout that is cut alike inherits them, even after that table is dropped.

**Options.** Leaving the key out of the list would misplace the public rows that have it. Never spreading an analyst's key would overfill one shard. A hash of a key is easily undone.

**Fix.** A layout knows whether all its heavy keys would also be heavy for its public tables alone, and hands that on with its keys. Otherwise nothing of it is saved. That costs one building after the next restart.

**The disk.** A file is read on a thread of its own. After 20 s it counts as missing, as do all others until that read ends, so their shards are built.

**Tests.** `MergedHistoriesTest.aNewEngineBeginsFromTheSavedShardsAndBelievesNoneThatIsOldOrDamaged`, and `ShardFolderTest.aDiskThatHangsHasNoFiles`.
