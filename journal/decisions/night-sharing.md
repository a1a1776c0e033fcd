# What a night's queries share

**Superseded** by [Reduce, then join](reduce-then-join.md).

The resident columns were removed after `d414503`. [The layout](reduce-then-join.md) has taken their place.

## The problem

Sixty percent of a night's queries keep a few thousand rows out of all the transfers. Each needs several passes: one to count, one
for each wave of key filters, one to pack. As Spark jobs over Parquet, that is a decode of the table and five tasks for each core,
for each query; and one driver launches only about 5,000 tasks a second.

## What is shared

- **Decoded columns.** A table version is scanned once, and stays on the executors as plain arrays, in Spark's cache.
- **Tallies** of whole columns are remembered with them, so surveying an unfiltered atom reads no row.
- **Generated code**, since constants are kept out of it.

Tiles and indexes are *not* shared. Queries that differ in a constant get other bands and buckets, so their tiles differ. Such
queries came to share [a whole round](families.md) instead.

## Passes are messages

| Option | |
|---|---|
| A Spark job over a cached RDD | On a one-core machine a pass waits for the slot behind any long join. After the locality wait it runs elsewhere and *fetches the cached block*, which moves rows outside the ledger. Rejected on paper |
| **A message to each executor that holds splits** | No slot, no task, and one merged reply for each executor. Whatever it fails to do, for any reason, is done by ordinary tasks |

Splits are dealt evenly, since every pass waits for the executor with the most. When one dies, or takes 10 s more than four times
what most need, its splits are scanned once, on different survivors.

## The livelock

A task that lands on an executor which already holds too much of a query declines, and Spark schedules it again. In the first
night on eight one-core executors, everything stopped for 20 s: the fair scheduler gave each freed slot straight back to the stage
that had just left it, so eight stages each spun on the one executor that it could not use, 4,520 times in all. Now a stage is
offered no slot until just after such a task has ended. Two nights then had 602 declines between them, and no stall.
