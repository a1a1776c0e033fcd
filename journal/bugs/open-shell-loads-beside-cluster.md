# An open shell loaded into a store that the new cluster never read

**Found by.** An independent tester.

**How it showed.** A shell was open on a home without loads when `cluster up` ran. Its append was then acknowledged as version 1, and so was the cluster's next one. The table had only the second.

**Cause.** `EmbeddedStore.retire` put its blocking file in place only if the store had loads. It also left the file out if a process had made the folder again since the rename, as the renewal of a lease does.

**Fix.** Every new cluster retires the folder, and repeats that until the file is there. Whether the store has loads is decided only when it is copied.
Java cannot swap a folder for a file in one step, so `LocalDisk.makeFolder` covers the time between: it fails while `store.moving` exists. A load that began before the rename has lost its draft, and a later one cannot begin.

**Test.** `EmbeddedStoreTest`, and `BackupTest.aStoreThatIsSetAsideForAClusterIsNotBegunAnew`.

**Cost.** Every new cluster's home has a file named `store`, which must be deleted with `cluster.conf` to use the home without a cluster again. Making a folder in a local store takes one more look at the disk.
