# An interrupted write was saved, and reported as cancelled

**Found by.** An independent tester, first in a record of clients' requests.

**How it showed.** PySpark's `interruptAll` arrived while an `INSERT` or a `df.write` was being published. The rows were saved, and the client got `OPERATION_CANCELED`.

**Cause.** Spark gives that answer to any request that has been interrupted, whatever its work returned.

**Fix.** A failure after a saved version [is `OUTCOME_UNKNOWN`](refused-reattach-says-nothing-happened.md). The gateway now also notes that a request is about to commit files, and gives its cancellation that code.
At first it did so only on the request's own thread, and a second tester showed that a write with a shuffle commits on another. The request is now found by its job's tag, and a write whose client has already been answered is undone.

**Test.** `test_restart.py`, `test_an_interrupt_after_the_commit_of_files_is_no_plain_cancellation`.
