# Where the join meets Spark's optimiser

## The problem

An audit from outside got wrong answers, with exit code 0, from four short queries, and failures from four more. None was in the
routing or the kernel. Each came from something that we had assumed of Spark's plans, and that 200,000 fuzzed queries had never
contradicted, because they ran in one process and had one shape. This file goes through the assumptions. The audit's own findings each
have a test that was seen to fail at `d5c2091`. Their siblings were first reproduced by hand or by the fuzzer, and nearly all have tests too.

Some of these first fixes went too far, and were later confined or withdrawn. [Drawing the line](#drawing-the-line) says which, and why.

## "Operators find their columns by name"

A union, the root of a query and a writer find them by position. The rule dropped a repeated column, or added one that a condition
needed, and the reader then took one column's bytes for another's. A block is now always replaced under a projection of the very
columns that it had, and the rule asserts this for each node that it rewrites (`columns.sql`).

## "What Spark calls the same expression is the same"

`semanticEquals` sorts the terms of a sum, so `x + y + z` and `z + y + x` became one key, though their doubles differ. It sorts
conjunctions too, which moves guards. The mistake had three siblings that the audit had not found: two filters, two hints for a scan,
and two whole inputs (`sameResult`) were merged in the same way. `PlanEquivalence` now also wants the operands in the same order, and is
the only judge of sameness in the extension. The price is that `a + b` and `b + a` over integers are shipped as two columns.

## "What Spark calls deterministic gives the same rows twice"

It does not where the order of a shuffle decides: a LIMIT through ties, `row_number()`, `first()`, a sum of doubles. Spark copies
such a part in three ways, and each gave us a wrong answer (`ArbitraryChoicesTest`, on four executors).

| Spark copies | When | Old answer, where 100 is right |
|---|---|--:|
| A subquery | It infers a filter across an equality, or pushes one into a union | 0 |
| A WITH | It inlines it for each reader, and prunes each copy differently | 0 to 95 |
| The outer rows of a correlated subquery | It needs their distinct values, the domain | 0 |

The audit had only the first. These ways out were thought through, and only the last was built:

| Option | Why not |
|---|---|
| Make the block's inputs children of one plan, so that Spark reuses their exchanges | Reuse is luck: a top-N is no exchange, and copies that were pruned differently do not match |
| Declare such subqueries non-deterministic, so that Spark never copies them | It would not push them down either. "Rings that start at the 100 riskiest accounts" would find every ring first |
| Break ties by all the other columns | It does nothing for `first()` or floating sums, and copies that keep different columns break ties differently |
| **Compute the part once, and store it** | |

`MaterializeCopiedSubplans` replaces the copies by readers of one stored result. Copies of a subquery can be recognised afterwards, since they are
still equal. The other two cannot, so a rule marked them before the optimiser runs. Parts that `Repeatability` knows to
be safe, such as counts, exact sums and ranks, are copied as before. A view or a DataFrame that is used twice is still computed
twice, unless its choice lies above a join: there our order is less steady than Spark's, and `monotonically_increasing_id()` numbered each
copy differently.

## "An input that cannot be repeated may as well fail the query when it is lost"

It was kept by `localCheckpoint`, so one lost executor failed any query with `row_number()` in an input. It is now stored on two
executors (`ReplicatedRdd`). That ships the input once more, which `other_rows` counts. Spark's replicated cache was the first
idea, but it names a block by its partition. A task that runs twice would leave two different blocks under one name, and the survey
might read one and the map the other. Each attempt therefore stores under its own name. Losing both copies still fails the query,
and so does losing the only one, if there was no second executor to take it. [The last check](../checks/last-check.md) found that Spark can also leave the second copy out in silence.

## "The logical plan shows how a block's output will be read"

`ShuffleBeforeRereadingJoin` guessed from the logical plan where Spark would read twice, and put a shuffle there. It ran too early to see the
nested loops that LATERAL and NOT IN become, so those used up the slack. And under a LIMIT it shuffled rows that were already sorted.
It is now a rule over the physical plan, and shuffles directly above the block, where order means nothing.

That alone would not have mended the top-N, as we had first thought. With two projections between a LIMIT and its sort, Spark
itself gathers the sorted partitions in any order. `KeepOrderUnderLimit` makes such a sort end in one partition.

## "A block in a subquery stays in a subquery"

Spark optimises a LATERAL by itself and then makes a join of it. The block inside became an input of the block outside, and, being a
leaf, passed for a plain table, which `explain` may scan. Such a block is now opened again and joins the one around it, which also
saves a round. One that has already been merged with its aggregate is bounded, like any computed input.

## "The order of inner joins never matters"

It does for errors. `JOIN kinds ... JOIN b ON b.id = CAST(a.ref AS BIGINT)` works in Spark because the first join removes the rows
whose `ref` is no number. The cube computes every key before it joins anything (`guards.sql`).

| Option | |
|---|---|
| Take a key that fails for NULL | Hides an error that the user should see, and silently drops rows |
| End the block before every key that could fail | Two rounds for any key with a cast or a sum, though it hardly ever fails |
| **Try, and step back if a row does fail** | No cost otherwise. The error comes in the survey, before any row has moved |

Stepping back leaves the block's last join to Spark, with that reason among the fallbacks, and each of its sides is tried as a block
again. So a triangle below the offending join stays in the cube. If the error is real, the user gets it from Spark.

A condition between tables has the same trouble inside a cell, where rows have moved and there is no stepping back. `DeferredErrors`
lets a partial tuple pass a condition that raises, and raises only if the tuple is finished. That replaced a special case in the
planner, which had tested all conditions early whenever one could fail.

## What a second reader and the wider fuzzer found

We believed that the fixes above had dealt with the classes. Somebody who then read the code in order to break it reproduced 29 more
faults in under an hour, and the fuzzer added seven. Several were made by the fixes themselves.

| Fault | Effect | Mended by |
|---|---|---|
| Spark moves a projection below a LIMIT, turns its subquery into a join, and drops the sort | **Wrong rows**, even in one process | A fence above such a LIMIT |
| A join's task that is run again gives its rows in another order, and `rand()` then sends them to other reducers | **Rows lost and repeated** after a lost executor: 188,164 distinct of 200,000 | `SortBeforeRandomValues` |
| `rings()` gave each hop its own copy of a table with a LIMIT | **Wrong rings** | Its table is a WITH |
| Spark renumbers nested WITH definitions, and confuses old numbers with new in a JVM's first queries | **The wrong definition was read** | The old numbers start at 2^32 |
| Spark itself computes only one of `x + y + z` and `x + z + y` | **Wrong last digit**, and so wrong matches | `KeepFloatingPointOrder` |
| Spark's 0.0 equals its -0.0, but hashes differently | A wrong sign, or an internal error | `PlanEquivalence` |
| Our predicates computed a repeated part, as in BETWEEN, before its guard | Division by zero | They no longer do |
| Sixteen stacked `withColumn`s doubled an expression each | Planning never ended | Inlining stops at 1,000 nodes |
| `observe()` on an input reported nothing, and `input_file_name()` was empty | Silent | Such a join is left to Spark |
| `randomSplit` saw other partitions in each split, where a block lay below a shuffle | **Rows lost and repeated** | `HashBeforeRandomSplit` |
| Ours: the mark that keeps a WITH from being inlined also kept filters out of it | Errors on rows that nobody wanted | Removing it after one pass |
| Ours: a fence that let unread columns go was copied before they had gone | **Garbage columns** | A fence that is copied early keeps all columns, and copies are asserted to be alike |
| Ours: Spark pushed a filter into a stale copy of a kept WITH | Internal error | Renewing the copy |
| Ours: a join that was left to Spark was optimised again, and gained a filter on its failing key | An error that Spark does not raise | No filter is inferred then |
| Ours: a kept WITH was copied along with a subquery's outer rows | Internal error | It is hoisted above them |

For the shuffle by `rand()`, Spark 4.1's order-independent checksums also gave right answers, in one run of each of two queries. We did not
take them, because we expect a partial sum of doubles to differ between attempts too, and a mismatch then costs the whole stage.

One mistake never reached a commit, but is worth knowing. An exchange's `numPartitions` runs its input. Asked in a planning rule, it ran
the join early, Spark then reset the metrics, and adaptive execution took the finished stage for empty: no rows, and no error.

What is left is among [the limits](../../docs/reference/guarantees.md) of the second promise.

## The second copy

A fault run lost a `row_number()` query to one killed executor, because Spark chose among stale peers ([the last check](../checks/last-check.md)). The test
for that fix then failed once itself, on a fast start, and not in twelve more runs, so its cause is not proven. It counted executors without waiting
for both to register, and could take the one that it had killed for the newcomer. It now waits for the right ones. A copy that fails is also tried
again for ten seconds; after that, or with no peer at all, the query goes on with one copy. Its estimate and the driver's log say so.

**Rows that outlive their query.** A cached DataFrame keeps the lineage of its join, which ends at the stored rows. Once the executors had moved to
another gateway, every action on it failed, for good. These ways out were thought through, and only the last was built:

| Option | |
|---|---|
| Compute a lost partition again, and accept it if its checksum is the same | Does nothing for ties or `rand()`, and other rows cannot stand in, since the key filters were made for the old ones |
| A third copy on the driver | Pulls a whole input onto a gateway's disk |
| Spark's reliable checkpoint | Needs a folder that a user's Spark may lack, and someone to tidy it after a crash |
| **Plan the cache afresh, and fill all of it again** | `RebuildLostCaches`. It cannot help a `localCheckpoint`, or a Dataset object that already has its plan |

We first called Spark's `recacheByPlan`. That normalises the cache's key a second time, after which no query found a cached WITH.
A lazy `localCheckpoint` failed for a simpler reason: no job had told of it, so its request's end deleted the rows.

## A Spark that stops

A test of a stopping Spark once got `CANCELLED` instead of `GATEWAY_UNAVAILABLE`. In a loop, 7 of 60 stops did so. Spark stops its scheduler's thread by an
interruption, which fails the job that the thread is submitting, and we took any interruption for a cancellation. A query that was still being planned
failed in yet another way, with a `NullPointerException`. So the gateway now asks whether Spark has stopped, rather than read the error, and
the interruption's text is also known, for clients that have only that. Then 600 of 600 stops gave the right code.

## Drawing the line

A second audit got new wrong answers from the fixes above, in queries that had no join at all. All came from one decision: to keep Spark from
inlining a WITH that might differ between its readers. A WITH that is kept is a road that Spark seldom takes, and we inherited its faults.

| What the audit saw | Why |
|---|---|
| `LIMIT 3` of a sorted WITH gave other rows, in 6 runs of 10 | Stored rows have no order |
| A reader's `rand() < 0.1` kept 0.5% of the rows | Spark pushes the filter into a kept WITH and also leaves it above, and we made it do so on every pass |
| A division by zero that Spark never meets | The WITH was computed for rows that the column's reader filters out |
| One account's rows took ten times as long as in Spark | No filter passed a fence, or entered a WITH that another reader counted |

We could have mended each. Instead we drew a line: **we answer for the joins that we run, and for what our operator does to the plan around it.**
A query with no block keeps Spark's plan, which `StockPlanCheck` holds for Spark's own SQL files.

| Before | Now |
|---|---|
| A WITH with a LIMIT, `row_number()` or a floating sum was computed once | Withdrawn. Seven cases left `ArbitraryChoicesTest`. Run three times on four executors with Spark's own plan, each counted 0 for 100 at least twice |
| The same for a view or a DataFrame with such a choice above a join | Only for `rand()` and row ids over a block, which go by an order that we change |
| Outer rows were fenced before the optimiser ran | The copies are marked at the end of the pass that makes them, when the filters are already inside. Filters that all copies gain later are put in when the part is stored |
| A floating sum was a choice | It is none. It still gets a block's input its second copy, because a last digit may decide a row's cell or a tile's checksum |
| `KeepOrderUnderLimit` and `SortBeforeRandomValues` ran everywhere | Only above one of our operators |
| Mends for Spark's own wrong answers were part of the join | [An extension of their own](../../docs/reference/spark-fixes.md) |

**A wrong guess.** We took "Spark inlines a WITH" to mean that it computes it for each reader. Where the copies stay alike, as in
`src IN (SELECT id FROM top) AND dst IN (SELECT id FROM top)`, it broadcasts one and reuses it, which a block's inputs cannot. So subqueries and LIMITs that are
still equivalent after optimisation are stored once. That costs no filter, since the copies have the same ones, and no order, since a LIMIT gives one partition.
Equivalent windows outside a subquery are not shared, for fear of losing each reader's `row_number() <= n`.

**A second one.** With `KeepOrderUnderLimit` confined to what lies above a block, a top-N *below* one gave the wrong row. An input is planned as
a query of its own, and Spark sorts again after gathering only for a LIMIT that is not at a query's top. Such a part now gets an operator above it.

**Errors under stacked blocks.** A block that meets an error in its input leaves its last join to Spark. A real error then came again in the
input of the block above, which did the same, so n blocks met it 2^n times.

| Option | |
|---|---|
| Take an error for real when it comes a second time | The same expression may fail in two blocks, and be guarded by an earlier join in both |
| Each block above leaves all its joins to Spark | Still one attempt for each level |
| **Only the outermost block does so** | Three attempts for an error at the bottom, at any depth. Harmless errors at two levels now cost the whole query its blocks |

Seconds for 6 million transfers in local mode on four cores, the best of three runs on a busy machine:

| | Before | After | Spark's own plan |
|---|--:|--:|--:|
| One account's top three by `row_number()`, with a correlated count over all transfers | 9.2 | 5.9 | 3.2 |
| One account's rows of a WITH with `lag()`, beside a count of it | 3.7 | 0.34 | 0.32 |
| A division by zero under four blocks | 13.9 | 0.97 | 0.40 |
