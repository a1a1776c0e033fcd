# Bounding groups and plans

Two ways to fill a heap were left after [values were bounded](../bugs/constant-crashes-gateway.md). A `collect_list` over one large group cost two executors, and in a run of faults
it failed a query beside it. A plan that doubled with each view restarted the gateway. Both now fail alone, with `OUT_OF_MEMORY`.

## Groups

| Option | Verdict |
|---|---|
| Fail a task when a collection leaves the heap nearly full | Not built. The JVM does not say whose the memory is, and which query failed would depend on the collector |
| Add up the sizes of the function's arguments | Not built. A set drops repeats, and a task that sorts its groups holds only one at a time |
| Measure the buffers with Spark's `SizeEstimator` | Rejected by reading. Merged values point into the array of the part that they came in. A sample of them would count that array once for each value |
| Walk the open buffers now and then | Chosen (`GroupMeter`) |

A count of rows is a poor clock for that walk, since a row may add 20 bytes or 20 MB. But a buffer grows by no more than its thread allocates, and the JVM counts that. So the
buffers are walked when the thread has allocated a quarter of their last size. The cost for each row was not timed.

Large values take turns at a quarter of the heap. Groups cannot: a task that waits keeps what it has gathered, so eight of them would grow in turn until the heap was full. They fail instead.

The meter is put into the finished plan, and a vector operator adds its own. So no rule of Spark's or ours has to know it.

**Cost.** A group of over a quarter of the heap is refused, although it might have fitted. A user's own aggregate function is not metered.

## Plans

We had written that views double before any rule of ours sees them. That was wrong. Spark analyses each use of a view, and of a SQL function, by running the whole analyser on it,
our rules included. `LimitPlanSize` adds those parts up as they are made. A check of the finished plan would come too late, since replacing one small view can multiply all that read it.
CTEs double only when Spark checks the analysed plan, so their size is worked out before that.

We guessed 16 KB for a scan. In an embedded engine with 1 GiB, that admitted a union of 4,096 scans, which filled the heap. One of 1,024 scans left 400 MB in use.
So a scan of files now counts for 256 KB, but only once Spark plans it (`LimitFileScans`). At analysis that weight would refuse a night's long traces, whose CTEs become stages.
The bytes for the other nodes are a judgement. `spark.hypercube.planMemory` moves the limit.

The old test asked that eight doublings give fewer than 100 leaves. That needs a view's uses to share one plan, which Spark's optimiser would undo. The test now asks for a refusal.

Conditions that double with each alias need no refusal. `KeepFilterAboveDoubling` now also stops those of joins, subqueries and set operations, and follows columns through
CTEs, unions and groupings. Only inside the correlated part of a subquery, where it puts no barrier, is such a condition refused.

**Tests.** `ValueLimitsTest`, and `test_one_task_that_fills_the_heap_bit_by_bit_fails_alone` on a real cluster.
