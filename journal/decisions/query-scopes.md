# Cancelling a query, and freeing and bounding its scratch space

## The problem

An audit found tasks still sifting minutes after a night had been interrupted, 8 GB of shuffle files on a worker after all queries had
ended, and 34 GB written by 50 queries over a table of 2 GB.

**Cancelled work went on** because Spark cancels only the jobs that are running at that moment. A join is prepared on one of adaptive
execution's own threads, which nobody interrupts, and for most of that time it has no job: it sends messages to the executors, plans, or
waits for its turn. Each such thread outlived its query, and then started the join. Sifting had always looked for a kill; none had come.

**Files stayed** for the same reason. They were dropped when the SQL execution ended, and these were written after it had. Spark's own
shuffles and stored inputs waited for a garbage collection in any case.

**So much was written** because a row is written once for each lane, and because rounds map before they are admitted to memory. With 24 million
transfers (0.76 GB as Parquet), embedded, the 50 queries held 5.0 GB at their peak. 4.1 GB of that were the tiles of three rounds, and
the rest were Spark's shuffles and a stored input. The queries in flight included unfiltered rings of five and of eight, the longer with a lane for
each hop. On real machines, seven rounds had written their tiles and stood behind one long join, and nothing looked at the disks.
The 34 GB itself was not reproduced, for lack of disk.

## Hearing of a cancellation

| Option | |
|---|---|
| A listener | Never hears of a cancellation that finds no job |
| Cancel again every 200 ms, as the gateway did for its own reasons to stop | Stops the join only once it is a job, and does nothing for an interrupt or for plain Spark |
| A job without tasks that stays active while a join is prepared | Spark has no such job, and one with a task takes a slot |
| **Stand in front of the DAG scheduler's queue** (`JobInterceptor`) | Sees every cancellation and every job, before Spark does. It replaces one private variable, which Spark's own tests replace too |

Only the last was built. On the driver, an interrupt of the preparing thread then ends every wait, so no wait needs a check of its own.

## Who owns the files

A scope alone would not do: `Dataset.rdd` ends its SQL execution before any job has read the tiles, and a killed task may write after its
job has ended. So data is leased, to the scope and to each job until its last task is gone.

Spark's setting to delete shuffle files was not used. It misses stages that failed, and the shuffles of a block's inputs, which are planned apart.
On plain Spark we leave those files to their Dataset, since an RDD that is read a partition at a time must not be shuffled anew in between.

## Bounding them

A round reserves twice its forecast if every disk has that much. Otherwise it rehearses its map pass, and waits or is refused on the exact size. A cheaper plan
is never tried.

**The wrong guess** was that files are spread evenly, so that the median disk could stand for all. On four real workers, one held 17.8 GB of tiles and
filled its disk while another held 6.0 GB. Tiles lie where the table's splits are kept, and those were presumably uneven. Each disk is now counted by itself.

## Measurements

Each is one run of 100 queries of `bench/varied.py`. The first night on each cluster was cold, and the interrupted or resumed ones after it were warm.

| Where | What | Result |
|---|---|---|
| `cluster up --machines 4 --cores 4 --memory 8g`, 24 million transfers, on a computer loaded five times over | The whole night | All complete in 178 s with no rerun. Scratch peaked at 9.2 GB, and was 0 in the second in which the night ended |
| The same | Ctrl-C after 50 s | Executors idle and scratch 0 within 4.1 s |
| The same | `kill -9` of the client | Idle within 2 s, and scratch 0 within 3.1 s |
| 4 real workers of 8 cores, 96 million transfers | SIGTERM after 7 minutes, during a long sifted join | The joins stopped within a second. 47 GB were deleted within 4 s |
| The same, counting each disk | The night, until the client was killed after 11 minutes | No disk filled: each peaked at 10.7 GB or less of about 19. 35 queries were complete, and the rest waited behind one long ring |
| The same | `kill -9` of the client then | The joins stopped within 2 s. 37 GB were deleted within 3 s |
| The same | That night resumed, without its four unfiltered rings of five and eight | Complete in 100 s. Each disk peaked at 5.4 GB or less, and was empty afterwards |

The first four rows ran with the median rule. The answers were not checked in these runs.

## What is left

- Splits are never moved to even the executors out, so one disk can hold a night up.
- A round still maps before it is admitted to memory. Behind one long join, 3 of 32 cores worked while 28 rounds waited, and the whole night of
  96 million transfers was never seen to end.
- Running a finished Dataset again reserves nothing.
- Spark's broadcasts of tasks, if memory pressure has put them on disk, still wait for its cleaner: 21 MB on one worker above.
- A function that takes seconds over one row, or ignores its interrupt, holds its core for that long.
