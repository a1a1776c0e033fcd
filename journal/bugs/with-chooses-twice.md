# A WITH over the store's tables chose other rows for each reader

**Found by.** An independent tester.

**How it showed.** On three executors, `top` was the first 100 accounts by a risk with ties. `SELECT count(*) FROM top WHERE pad IN (SELECT 'p' || id FROM top)` gave 0.
An `OFFSET` gave 0 too, a `row_number()` 2 and a `max_by` 10. No floating sum was equal to the largest of those sums.

**Cause.** Spark inlines a `WITH` or a view, and prunes each copy for its reader. The copies then share no exchange, and their rows arrive in different orders. We shared such a step only above a block, or in a night.
[An earlier fix](../decisions/meeting-spark.md#drawing-the-line) kept every such `WITH` from being inlined, and was withdrawn for its new wrong answers and errors.

| Option | |
|---|---|
| Break ties by all columns | It computes columns that no reader wants, which may fail, and makes a plain `LIMIT` read its whole table. It does nothing for a sum. Not built |
| Share such a step in every query | A query without our joins or our tables would no longer keep Spark's plan |
| **Share it if it reads the store's tables, as a night does** | A night's stages already avoid the earlier faults: they hold only the step and no sort above it, a barrier keeps out filters that draw, and `ReadersGuards` finds new errors |

**Fix.** Outside a night, `ShareChoicesOverJoin` makes a stage of each repeated `LIMIT`, `OFFSET`, window or grouping that may vary and reads a snapshot. A night's plans are as before.

**Test.** `ChoicesFromTablesTest`. Without the fix six of its cases gave the wrong answers above. It also tries the earlier fix's faults: order, a reader's `rand()` and errors.

**Cost.** The step's rows are stored, on two executors, with the columns and groups that any reader wants. A reader of one account therefore waits for the whole window if another reader wants all accounts. That was not timed.


## What that fix had missed

Another independent tester got 0 for 100 again on five executors, and wrong stored rows.

| Case | Cause | Fix |
|---|---|---|
| A `DELETE` or `UPDATE` with two subqueries over one view | Each whole subquery was a stage | `StoredSubqueries` first stores the choices that several of them have |
| `uuid()` or `rand(7)` below the `LIMIT` | Only deterministic steps were shared, and a view's text gets new seeds for each use | Only a draw over a mere scan is left out. A view's random function is known by its place in the text |
| `LATERAL (... LIMIT 30)` | The `LIMIT` reads the outer row, and cannot be stored alone | The lateral join is stored |
| A sample of groups | No sample was shared | Only a sample of a scan is not |
| `DISTINCT` or `GROUP BY` under a collation | The first was no choice, and `COLLATE` was taken to fail | Both are listed |
| Any of them under `--pairwise` | The rule was off along with the join | It stays on for the store's tables, unless the fixes are off too |
| A choice among the rows of `results()` | A result is no snapshot | It counts as a table of the store |

`ChoicesFromTablesTest`, `ChangesTest.twoSubqueriesOverOneViewGetTheSameChoice` with the test after it, and `ResultsTest.twoReadersGetTheSameChoiceAmongAResultsRows` have these.

A new tester then found three faults in these fixes. In a view, `draw(1)` and `draw(2)` **gave the same rows**, since a function's body passed for the view's text; only that text counts now.
A `DELETE` computed a column that neither subquery read, and failed; `CommonChoices` stores only the wanted columns, and no grouping that may fail. A sample, and a scalar subquery with too many rows, failed on rows that no reader wanted; both now get a guard.

## What is left

A step is not shared if that might raise an error, or if it reads nothing of the store. That is the known issue `guarded-choice-made-twice`.

We tried sharing every step that breaks ties, whatever it might raise, as a database that stores a `WITH` does. It takes one more condition in `safeStagesIn`. Three of four valid queries that we wrote for it then failed with a division by zero, and two of those had no ties at all:

| The `WITH` | The reader that guards it | Now | Always shared |
|---|---|---|---|
| `max_by(id, risk)` beside `max(id DIV risk)` | `risk > 0` | Answers | Fails |
| `row_number()` in a full order, beside `id DIV g` | `g > 0` | Answers | Fails |
| `max_by(id, id)` beside `sum(id) DIV sum(n)` | `total > 0` | Answers | Fails |
| `max_by(id, risk)` beside `sum(id)`, which might overflow | `risk > 0` | Answers | Answers |

The planner cannot tell whether an order has ties, so this would break queries that are right today. It was not kept.
The next thing to try is to leave the columns that may fail to their readers, as `DeferredColumns` does for other copies. That would serve the second and third cases, but not an error inside an aggregate function.

A last tester found `temporary-view-draws-anew`: each use of a temporary view is analysed apart, so a `TABLESAMPLE`, a `rand()` over a mere scan, or a function's body gets another seed each time.
The one attempt, which knew a body's draws by their place, took two calls in one view for one, as told above. The seeds would have to be made equal for each use of the whole view. That was not tried.
