# A long `take` or `tail` killed an executor

**Found by.** The developer of [the budget for `show`](long-show-crashes-gateway.md).

**How it showed.** `take` or `tail` of 600 MB ran an executor of 2 GB out of heap, before the gateway could refuse the rows.

**Cause.** Three things held rows in a task, outside any account. Spark Connect gathers a whole partition before it replies, and all the rows of a `LIMIT` are one partition. A `tail` kept its last rows whatever their size.
And an `ORDER BY` with a `LIMIT` keeps twice the limit's rows, in an array that it makes at once.

**Fix.** All the replies that an executor is making share a sixth of its heap (`ReplyBudget`), since Spark copies each twice to send it. A task that finds no room fails its query with `LIMIT_REACHED`.
`StreamedJobs` holds Connect's tasks to that budget. An `ORDER BY` with a limit of over 100,000 rows uses sorters that spill (`SpillingTopExec`).

A `show` now shares that budget too, where each task had a sixteenth of the heap. Its larger replies then ran the test's gateway of 600 MB out of memory. We first blamed the partitions of a refused result that were still being unpacked, and made those wait, to no effect.
The collector's log showed only 212 MB in use: one partition, of nearly a quarter of the heap, had left no gap for its copy. So a gateway now refuses a partition of over a sixth.

**Test.** `test_slow_readers.py`, whose `take` and `tail` have their 600 MB again, and `anOrderWithALargeLimitTakesNoMoreHeapThanASort` in `ValueLimitsTest`.

**Cost.** Partitions that one executor gathers side by side are refused if they pass a sixth of its heap together, and Spark then tries the task again. A large limit sorts all of a partition's rows, unless vector operators have thinned them.

**Limits.** A limit of up to 100,000 rows of tens of kilobytes each is still held in the heap.
