# An analyst's limit on rows held only for the cube

**Found by.** The audit of `167f65e`.

**How it showed.** With a limit of 1,000 rows, an analyst shuffled 2.4 million by a left join, and as many by an inner join that was left to Spark
after an error in a key. A reduced query that was refused ran again as it was written, and moved 1.2 million.

**Cause.** The gateway compared the limit with the sum of the blocks' estimates, and nothing else that moves rows had one. The refusal was an
exception like any other, so the engine could catch it.

**Fix.** Whatever moves rows charges them to the limit in the query's `RowLedger` first, once they have been counted.

| Rows | Are charged |
|---|---|
| A block's | When it is announced |
| Those of a shuffle of Spark's | When its mappers have written them on their own disks, and before the stage that reads them starts. A reused shuffle is charged, and reported, for each reader |
| Those that are broadcast, or stored on a second executor | By each task, when it has computed its rows and before it sends them |
| Survivors that one task gathers, and a temporary table | Before the plan runs, and before the table is laid out |

A block whose small inputs have only a loose estimate is charged by its tasks too, so a bound refuses nobody. A refusal stops the query as a cancellation does,
and so nothing can catch it and go on.

**Test.** `RowLimitTest`, and `test_analyst.py` with the stock client.

**Cost.** A task that sends rows to a broadcast or to a second executor asks the driver once, if its query has a limit. A `GROUP BY` or a sort now
counts towards the limit too, so a query that used to run may be refused.
