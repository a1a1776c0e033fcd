# A `NOT IN` over millions of rows filled a gateway's heap

**Found by.** An independent tester, as a lead.

**How it showed.** `NOT IN` over 8 million rows ran a heap of 600 MB out of memory. A gateway of a cluster exits on that.

**Cause.** Spark broadcasts the list of a `NOT IN`, one side of a join without a key, and a hinted side, whatever their size. The driver builds the table outside any account, and Spark checks its size only afterwards.

**Fix.** `BoundedBroadcastExec` counts the rows as the driver unpacks them, and fails the query with `OUT_OF_MEMORY` once building their table would take half of the heap. A first bound, of a third for the rows themselves, still let the gateway die, since their array doubles as it grows. The error says how to write the query.

**Test.** `test_a_broadcast_that_the_heap_cannot_hold_is_refused`, in `test_slow_readers.py`.

**Cost.** A table between that bound and what the heap could have held is now refused.

**What remains.** The bound is for each broadcast, so several large ones at once can still fill a gateway. So can the compressed rows, which Spark gathers first, up to `spark.driver.maxResultSize`.
