# `cluster up` hid the loads of the embedded store

**Found by.** An independent tester, who followed the README.

**How it showed.** After `load --append` and `cluster up` in one home, the next append became version 1 of a table with one day.

**Cause.** Commands prefer a home's cluster, whose store began empty.

**Fix.** A new cluster takes the embedded store over by a restore (`EmbeddedStore`). Refusing the home would have broken the README's own steps. The store is renamed before the cluster starts, and a file takes its place, so
that a shell which is still open cannot begin another. Commands are refused until the copy is complete, and `up` repeats a copy that was cut short.
Where an earlier build has left a home with both stores, they cannot be merged, so `up` names the one that is hidden.

**Test.** `cluster_storage_test.py`.

**Cost.** The first `up` copies the data, and the old folder takes its room until it is deleted.
