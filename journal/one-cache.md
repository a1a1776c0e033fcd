# One accounted cache

## The problem

Six things were cached, each with a budget, a count of users and an eviction of its own. Layouts had two places, covers an eighth of the layouts' heap for each
layout, and temporary tables no budget at all. The cells' planner and the scheduler were told of layouts and temporary tables, and never of covers. And any analyst's batches
could hold both places, so that the night ran unreduced.

## What is one concept

A layout, a cover's survivors and a temporary table are each spread over all of a layout's members, and are of use only while every member has its part. If executors evicted by themselves,
each eviction would be a loss that the others must be told of. So the driver keeps their one account, in an `AccountedCache`. It has one rule: the item whose last lease ended longest
ago goes first, and no item goes for the sake of a lower rank. `ClusterLayout`, `ReducedCovers` and `TemporaryTable` now say only what they hold and how to free it.

| Item | Is charged | Without a lease |
|---|---|---|
| A layout | Its forecast bytes, but at least the memory that its reductions work in, and at most what the heaps allow | It stays |
| A cover | Its survivors' bytes | It stays if it has been reduced, and is stopped if not |
| A temporary table | Its bytes on the heaps | It is dropped |

The least charge is half of the heaps' allowance, so two idle layouts stay at most, as before. Charging small layouts only their bytes would have let dozens of old versions lie in memory.

Ranks have two uses. The layout that a batch asked for last outranks the others, since it has no lease in the pauses between that batch's queries. And an operator's night has **precedence**: it is admitted whatever
analysts' batches hold, and outranks them. We first meant to go by the night's deadline, but any analyst may set one.

## What stays apart

| | Why |
|---|---|
| Evaluated predicates (`PredicateCache`) | Each executor fills and drops these by itself, and no other needs to know. Accounting for them on the driver would take a message for each query and executor. They are bounded by 32 bits for a row of a copy, and are in no account |
| Scanned splits (`SplitCache`) | They are blocks in Spark's own memory store, so that Spark can evict them when a sort needs the room. They last for one join |
| A join's cells (`ExecutorJoinState`) | They are a running join's working memory. One that was dropped would have to be shipped again, against the estimate |

Splits, cells and shards all draw on the one pool that Spark manages on each executor. Covers do not: the driver now leaves room for them when it plans cells, but Spark's own operators do not know of them.

None of this was raced, since it changes what is evicted only when memory is short.
