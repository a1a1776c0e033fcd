# One query killed every executor in turn

**Found by.** The audit of `167f65e`.

**How it showed.** `array_repeat(id, 1000000000)` killed an executor with each of its eight attempts, and the queries beside it failed. So did a
regular expression that overflows the stack.

**Cause.** Spark ends an executor whenever a task throws one of the JVM's errors, and then tries the task on the next.

**Fix.** There are three layers, and the culprit fails with the new code `OUT_OF_MEMORY`.

- A value that is [forecast](constant-crashes-gateway.md) to take over a quarter of the heap is refused before it is made. Tasks with large
  values take turns at that quarter, and wait a minute at most.
- `GreedyTaskPlugin` lets an executor survive an overflow of the stack, and a request for memory that failed while no collection left the heap
  80% full. Those strike one thread. A heap that has filled up may have failed any thread anywhere, so that executor still exits.
- A job fails when one of its partitions has run out of heap twice.

**Test.** `OthersGoOn` in `cluster_test.py`, and `ValueLimitsTest`.

**Still open.** A task that fills the heap bit by bit costs its executor on both attempts. The README lists it as `filled-heap-costs-executors`.

**Cost.** A single value of over a quarter of the heap is refused although it might have fitted.
