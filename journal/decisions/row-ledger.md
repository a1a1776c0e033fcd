# One ledger for the rows that a query moves

## The problem

Moved rows were counted in `OtherRows`, `QueryLedger`, `RowLimit`, `JoinLedger`, `BroadcastLedger`, `SingleCellLedger`, `LookupLedger`, `ProbedBlock` and `ChargeBroadcasts`,
and in several more fields of `QueryStats`. Reading one of Spark's shuffles took four calls, in an order that the caller had to know. Several classes each worked out whether a fetch was a repeat.
A new way to move rows had to find all of these, which is why probes have none and are not allowed on a cluster. Several accounts also go by Spark's tasks, and a job that runs without them would go uncounted.

## The design

Each query has a `RowLedger`. Whatever is about to move rows calls `grant(work, partitions, rows, reason)`. `Work` says what moves, and never who moves it.

| Work | Partitions | A second grant |
|---|---|---|
| `Shuffle`, `Copies` | None: all rows are counted before any is fetched | Replaces the first, since Spark plans a stage more than once |
| `Shards` | The shards that a reader fetches from other executors | Is a recovery |
| `Lookups` | The scans that one task gathers outside a cell | Is a recovery |
| `ShuffleReader`, `StoredRows` | Those that are computed again | They are recoveries from the start |

The rules for granting are those of `OtherRows`, unchanged. The ledger refers to no session, plan or `QueryStats`, except through the callback of a limit.

Two things changed, both on purpose.

- A repeat is known by the ledger of the query that is charged, and no longer by the plan. If a plan's survivors are still held when a second watch reads them, that watch's first fetch is now a first fetch. It was taken for a recovery, which allowed refusals before any fault.
- The second copy of a shuffle's input is counted before the shuffle is held against the limit. A query that is refused there now reports those rows, which have moved.

## What remains

`OtherRows` and `LookupLedger` are gone, and seven accounts remain. Take the steps in this order. Each can land by itself.

A block's handler lives until its plan is collected, and a limit's callback is a program's code, which may refer to that plan. So a handler that holds the ledger
could keep the plan's scratch data for ever. That is why the blocks' budgets have not moved yet. Have the handler let go of the limit when the watch closes, or let `QueryContext` release both.

| Step | Design | Take care |
|---|---|---|
| 1. `SingleCellLedger` | `Work.Cell(block, reader)`, with the inputs as partitions. The ledger opens a budget for the block when it is estimated, and lends from it without a call back. What is left is a `GatheringHandler`, which only places tasks | The budget is for each *reader*, since a program may read a cell's RDD many times, and it is not enforced where no executor can be lost. A cell can outlive its watch, so it keeps the ledger that it was prepared under. Loans are forgiven when the query ends |
| 2. `BroadcastLedger` | `Work.BlockCopies(block)`, with a partition for each executor that holds a copy | It multiplies an accumulator when asked, and again for the report. A grant fixes the figure at once, so first show that all inputs are gathered before the first task asks |
| 3. `JoinLedger`, `ProbedBlock` | A block then has a budget or none, and `JoinLedger` shrinks to `progress` and `report`. Probes get `Work.Shards` for the atoms that they read in place, granted once on the driver from the survivors' counts, and an estimate of as many rows | A grid's budget stays in `core`'s `JoinStageScheduler`, where it is simulated. The ledger only borrows from it |
| 4. `RowLimit`, `ChargeBroadcasts` | The limit becomes a second column of the ledger, and `chargedByTasks` a grant with the task's partition | **The two columns differ today.** The limit has blocks at their estimates, the driver's copy of a broadcast and each task's first rows under a `LIMIT`, and no recovery. `other_rows` has none of the first three. Merging them changes who is refused, so keep two sums. The rule that puts `ChargedExec` into plans stays, since only tasks can count those rows in time |
| 5. `QueryLedger` | It holds each statement's first estimate, and goes with `QueryContext`. `StatementLedger.spend` can then read the ledger's own exchanges | It finds its statement by the thread's local properties. A handler's thread has none, so `SurvivorService` notes beforehand whether there is an estimate |
| 6. `RepeatedFetches` | It learns of a repeat from Spark's listener bus, after the task has begun. A job without Spark's tasks must instead call `grant(ShuffleReader(stage), lostPartitions, rows, Recovery)` before it launches again | `ShuffleReads` corrects a grant by what the task really read. Keep that correction |

`moved`, `fetchedAgain` and `storedTwice` count rows that have moved without a grant: second copies of stored rows, tables that are laid out for a query, and the levels of a recursion.
Each should become a grant where its rows can be counted beforehand.
