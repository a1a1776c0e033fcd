# An analyst could fill the store, and so stop the day's load

**Found by.** A reader of the security guide, which said that results have no quota.

**How it showed.** On a store of 1 GiB, an analyst's `CALL run` and a DataFrame's `write` each went on until "No space left on device".

**Cause.** Nothing bounded results. An analyst's tables had a limit, but their old versions did not count.

**Fix.** `StoreReserve` keeps [a part of the store](../../docs/operating/security.md#limits) from analysts. It is checked when a result, a copy, a note, a night or a change begins, and twice a second while a query writes.
The first version stopped the query but not its tasks, one of which filled the disk through a deleted file. So a task that writes a result now asks at each row whether it is cancelled (`CollectJob`, `InterruptFileWrites`).
On a real cluster it also believed the free room that DataNodes report, although each refuses blocks in its last GiB. That is now taken off.

| Option, judged by reading | Why not |
|---|---|
| HDFS's quotas | Analysts' tables share folders with loads, and a local store has none |
| A limit for each analyst | No default suits both 4 and 400 of them |
| A part of the whole disk | It would refuse everything on a disk that others have mostly filled |

**Test.** `test_store_reserve.py`, with the default reserve, whose five cases fail without the fix, and `StoreReserveTest`.

**Cost.** Analysts lose a fifth of the store, and cannot write where less than 1 GiB is free. While their queries run, the gateway asks the NameNode for its DataNodes up to four times a second. The check at each row was not measured.

**Limits.** One analyst can still use up the other analysts' room. A single machine's disk can fill while the others have room. A disk so small that a few seconds of writing pass the reserve can be full for a moment.
A stopped DataFrame write leaves its empty folder, as in Spark.

**Still open.** The first of those limits is the known issue `analyst-takes-all-room`. In `test_one_analyst_leaves_room_for_another`, one analyst saves notes until she is refused, and another, who has saved a few bytes, is then refused too.
No fix was tried. It needs a count of each analyst's bytes, and a rule for their shares.
