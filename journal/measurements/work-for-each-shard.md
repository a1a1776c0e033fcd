# Work that grew with the files and the shards

Three costs of [the night over 6 billion transfers](the-ladder.md) went by the number of files or shards, and not by the rows. Each was reproduced on one busy computer. None was timed again at full size.

## The footers of an append

The day's append spent 20 s before any task began. The gateway opened each of 2,048 files three times, on eight threads. It now opens each once, and reads 64 remote files at a time.
With 8 ms for each opening and each seek, 2,048 files took 18.9, 17.4 and 17.2 s before, and 3.1, 1.8 and 1.8 after. The single opening accounts for a quarter of the round trips.

Reading the footers on the executors was not built. It would add a job to every small load, to save another second or two.

## The partitions of a shuffle

A night's shuffles had two partitions for each shard, so 8,192, even to group a few thousand rings. A mapper pays for each partition that it has a row for, and the driver sends every mapper's sizes to the executors.
We take that for much of what the gateway sent. Grouping a million rows from 256 mappers took 15.0 s of the tasks' CPU time with 8,192 partitions, and 7.1 s with 256, in one cold run each.

A plan that reads only survivors now gets a partition for each 0.5 to 1 million of them, at least 256, and no more than before. A join that multiplies few survivors into very many rows has those 256, as Spark's default would give it 200.

## The sketches of a grid

For 15 s at the night's end the workers were idle, while the gateway used five cores and received up to 290 MB a second. About 35 rings of eight were then getting their grids.
Each executor sent at least 16 sampled rows for each shard and atom, twelve times what the planner reads, and up to 256 names of keys.

An executor now pools its samples of survivors, and keeps eight names. For one key of one atom, from 128 executors with 4,096 shards, the driver reads 0.64 MB in 12 ms, where it read 3.3 MB in 50.
A ring of eight has 16 such keys. That explains under a third of the gateway's 3 s for each of those queries, and we did not find the rest.

Taking fewer rows from each shard was not built. A shard that holds a hub would stand for its many rows with two or three.

## Left as it is

Spark's cleaner tells every executor of each stage's code that it removes, and a grid's passes and a shuffle's removal each cost the driver a message for each executor.
