# Survivors were fetched outside any budget

**Found by.** An independent tester, in [the check of the final code](../checks/check-of-the-final-code.md). The other ways below were found by reading.

**How it showed.** Under two overlapping losses, a query with a left join moved 1.55 times its estimate. The answer was right.

**Cause.** Only a block's own rows were granted. Survivors that a task fetched for Spark's operators, or to map a lost split again, were counted after they had come, and nothing stopped them.

| Way past the estimate | Now |
|---|---|
| Looked-up rows were fetched by every attempt at their task. One loss was enough if the output was also discarded | They are granted and kept on disk, as a single cell's inputs are (`LookupLedger`). A third attempt goes to an executor that has them |
| Splits were mapped again without a grant | The task first asks the shards' owners for their counts, and then the driver for that many rows |
| The reserve for that was cut off at a third of the block's rows, so a block with a full reserve had none (`remapped-survivors-pass-full-reserve`) | It is always added. It also allows for a layout that lies on few executors, and for a scan that is one split |
| Spark's repeated fetches were charged when a task ended, so tasks that ran side by side each saw the whole budget | They are charged when it starts, and corrected when it ends |
| A partition whose earlier attempts were all lost was charged nothing | After two, each is taken to have read the mean of its stage |
| Recoveries could spend what a later exchange or block needed | That step is then refused before it fetches |

**Fix.** `OtherRows` grants all of these. It pays from the part of the estimate that is no block's, and then from the blocks' retry budgets, whose limits fall by as much.

| Option | Outcome |
|---|---|
| A larger reserve for looked-up rows | An output can be discarded any number of times, so none is large enough |
| A fixed budget for each scan | One loss would fail a query whose shards are uneven, although its blocks have rows to spare |
| One account that may borrow from the blocks | Chosen. It refuses only what could really pass the query's limit |

**Test.** `FetchedSurvivorsTest` forces the losses on three executors. `OtherRowsTest`, `ShuffleReadsTest` and `ShuffleAccountingTest` have the arithmetic.

**Cost.** After several losses, a query may now fail with `SLACK_EXHAUSTED` where it would have passed its estimate. A reduced grid with a full reserve has a higher estimate, by half of its survivors on two executors.
On a cluster, looked-up rows are written to disk once and cost three more messages to the driver. A read of another executor's shard costs two more round trips. None of this was timed.

**What stays.** Survivors that a task fetches for a grid's first passes, before the estimate, are in no figure. That happens if a shard's owner is slow or lost at that time.
