# One large partition filled a gateway's heap before it was counted

**Found by.** The developer of [the budget for unread results](slow-readers-crash-gateway.md).

**How it showed.** Results of one partition of 100 MB each ran a gateway of 600 MB out of memory. The test was then changed to send 20 partitions, because its executor shared that heap.
A second reader found that change too lenient. With the executor in a process of its own, the gateway still died of one-partition results, and survived those of 20.
Also, a client that cannot reattach held 240 MB of unread rows without any of them being counted.

**Cause.** Rows counted only as responses. By then Spark has fetched and unpacked their partition, with about three copies in the heap. And Spark sends to a client that cannot reattach without flow control, so its rows left the counted buffer at once.

**Fix.** `BudgetedResultGetter` counts a partition when its executor reports the size, and a result that does not fit is refused before the fetch. The copies must fit in three quarters of the heap.
`FlowControlInterceptor` paces the clients that cannot reattach. Their handler now lasts as long as they read, so the quarantine's permit ends with the execution's thread instead.

A smaller `spark.driver.maxResultSize` would have refused results that fit, and bounds no sum.

**Test.** `test_slow_readers.py` has a separate executor, both 1 and 20 partitions, and both kinds of client. Each new case failed without the fix.

**Cost.** A partition of over a quarter of the heap is refused. Partitions that wait for an earlier one now count. A task's reply of up to 1 MiB is deserialised twice, and a paced call holds a thread; neither was measured.
The gateway replaces one more private object of Spark's.

**Not counted.** A command's answer, such as that of `CALL show`. A partition whose stage is looked up just while Spark's scheduler grows its map counts only on arrival.
