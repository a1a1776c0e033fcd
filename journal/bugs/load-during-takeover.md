# Gateways took loads before the embedded store was copied

**Found by.** An independent tester.

**How it showed.** `cluster up` was killed as it began to copy. An append with `--connect` became a second version 1, a query lacked the earlier rows, and `up` failed from then on.

**Cause.** Only commands that found the gateways through `--home` looked for `store.moving`.

**Fix.** A supervisor starts no gateway while `store.moving` lies beside its cluster file. `up` waits for HDFS, copies, and then waits for the gateways.
Refusing only loads would have left queries with an empty store, and would have let `expire` run before the pins had arrived.

**Test.** `test_no_gateway_starts_before_the_copy_is_whole` in `cluster_storage_test.py`.

**Cost.** An `up` that takes a store over starts the gateways only after the copy.
