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
| `Block` | A cell's inputs, or a broadcast block's copies | Is paid from the block's own budget |
| `SentByTasks` | Those of the tasks | Counts nothing. The first counts only against the limit |
| `ShuffleReader`, `StoredRows` | Those that are computed again | They are recoveries from the start |

The rules for granting are those of `OtherRows`, unchanged. The ledger refers to no session, plan or `QueryStats`, except through the callback of a limit.

Two things changed, both on purpose.

- A repeat is known by the ledger of the query that is charged, and no longer by the plan. If a plan's survivors are still held when a second watch reads them, that watch's first fetch is now a first fetch. It was taken for a recovery, which allowed refusals before any fault.
- The second copy of a shuffle's input is counted before the shuffle is held against the limit. A query that is refused there now reports those rows, which have moved.

## The blocks' budgets, the limit and the statements

`SingleCellLedger`, `BroadcastLedger`, `JoinLedger`, `ProbedBlock`, `RowLimit` and `QueryLedger` are gone too.

- **One rule for a block without a grid.** A cell and a broadcast block had the same test, 1.5 times the estimate less what is lent, and differ only in what they never lend: a cell one fetch, and a broadcast block everything.
  A cell's budget is for each reader, and is not enforced where no executor can be lost. `GatheringHandler` and `BroadcastHandler` only place tasks. A grid's budget stays in `core`'s `JoinStageScheduler`, where it is simulated.
- **A broadcast block's first grant includes the driver's copy.** `BroadcastJoinsExec` stands above the joins, so all inputs have been gathered before a task asks. If no task ever asks, the report has the driver's copy alone, as before.
- **The limit is a second sum, and the two still differ.** The limit has blocks at their estimates, the driver's copy of a broadcast and each task's first rows under a `LIMIT`, and no recovery. `other_rows` has none of the first three. Merging them would change who is refused.
- **`ChargeBroadcasts` stays.** It keeps no count. It is the rule that puts `ChargedExec` into plans, since only tasks can count those rows in time.

A handler or a plan may keep the ledger after its watch has closed, so the ledger must not lead back to a plan. It lets go of the limit's callback when the watch closes, and a cell's report keeps the list of events, not the `SurvivorService`.
A broadcast block holds its own latest run, in place of a weak map. One thing changed on purpose: a task that passes the limit after the watch has closed is still refused, but the program's callback does not hear of it.

## What remains

| Step | Design | Take care |
|---|---|---|
| `StatementLedger.spend` | It could read the ledger's own exchanges | It has only one statement's, only those that feed a join, and has them before they are granted |
| `QueryOwner.byQuery` | It is still a weak map, and goes with `QueryContext` | An owner must outlive its watch, since a Dataset may run again |
| `RepeatedFetches` | It learns of a repeat from Spark's listener bus, after the task has begun. A job without Spark's tasks must instead call `grant(ShuffleReader(stage), lostPartitions, rows, Recovery)` before it launches again | `ShuffleReads` corrects a grant by what the task really read. Keep that correction |

`moved`, `fetchedAgain` and `storedTwice` count rows that have moved without a grant: second copies of stored rows, tables that are laid out for a query, and the levels of a recursion.
Each should become a grant where its rows can be counted beforehand.
