# A client could not go on reading after a broken connection

**Found by.** An independent tester, with a proxy that cut connections.

**How it showed.** Under 105 cuts, 8 of 143 PySpark queries failed with `INVALID_CURSOR.POSITION_NOT_AVAILABLE`. No answer was wrong.

**Cause.** Spark Connect drops a response once 10 MiB more have been sent, whether or not the client has confirmed it. More than that was under way when a connection broke.

**Fix.** A gateway sets `spark.connect.execute.reattachable.observerRetryBufferSize` to 256 MiB. A response is still dropped as soon as its client confirms it, and `UnreadResultBudget` bounds the rest.

**Test.** `test_rows_that_were_sent_but_never_confirmed_can_be_fetched_again`, in `test_slow_readers.py`.

**Cost.** Rows that are under way count as unread for longer. A client that never confirms any may hold 256 MiB of that budget for each query.
