# What the estimate means for a query of several blocks

**Superseded** by [One estimate for the whole query](one-ledger.md).

**The problem.** The fault harness took the letters "estimat" anywhere in standard error as proof that the estimate came first, and all
its queries had one block of inner joins. An audit pointed out both. So nothing had ever held the printed figure against anything.

## What the promise has to mean

A block that another feeds cannot be estimated before that other has run, since our estimate is a count of packed rows. So the promise is
kept block by block:

1. Each block's estimate is told before that block's rows move, and binds that block.
2. Until the last block, the estimate says that more will follow.
3. The total is told as it grows, and binds the query.

For blocks side by side, as in a `UNION`, the total comes before any row moves. Spark starts each block from a thread and a stage of its own,
and may drop one, so a block that waited for its siblings might wait for ever. Rehearsing the others first would survey and pack each twice.
Instead the first block to start prepares them all (`PreparedJoins`), and each asks for memory only when Spark wants its rows. The price
is that their surveys run one after another, and that a block which Spark drops has been packed for nothing; we have not timed either. Before
that change, a query of three blocks had moved 1,195 rows when its last estimate came (`ExplainTest`). A shared round of a night still does not wait.

## What the strict check found

At `d5c2091`, with no fault:

| Seen | Cause | Done |
|---|---|---|
| A `UNION` printed estimates of 11,246, 302,700 and 11,246 rows, and reported 313,946. A `LATERAL` printed one block twice, too | The client took a growing estimate to grow only at its end, and otherwise printed all of it again | The text is in paragraphs, and each is printed once |
| No total was printed before the result, and the first block's figure read as the query's | Nobody had asked | A line with the total, and a remark while blocks are outstanding |

By reading, we also found that two blocks' threads could hand the gateway their estimates in the wrong order, and so hide the later block from
the client. `TrackedQueryTest` shows it; no run did.

## How the checker knows "before"

The order of lines proves little: without a terminal, progress is printed every 5 s at most, and a short query prints none. So the client now notes the
time of each line, and a block's join, as the ledger timed it, must fit between the printing of its estimate and the reply. That misses an
estimate that is late by less than the time to publish the result, which was 0.5 s or more in 35 queries on a busy computer. `faults/run ledger` counts the
bytes on the wire, and is the exact test, but of one block only.

## Choices in the harness

- **The compound queries have a client of their own,** and the nights draw theirs with other dice. Adding them to the list would have changed what
  every old seed asks, and thinned out the old queries.
- **Each query states how it must run:** its blocks, its rounds and the joins that are Spark's. The wrong guess was to copy the `LATERAL` query's from
  the old engine, which reported one round. Its first block feeds its second, so there are two, as the engine now says. The first run failed on that.
- **A gateway's full disk no longer excuses the command line.** Of five full disks under load, three were on a gateway's machine, and no command
  failed. None of those commands had to change its gateway, though; for that, `AuditLogTest` shows only the error's code.

## What several cores found

The short fault run (seed 1) failed twice once its executors had four cores, on a computer with several times too much to do.

- A query was refused because the other gateway [kept its executors](moving-executors.md).
- **A query hung.** Three executors of four were killed under a join of 16 tasks, which spent its slack. One task was told so every 30 to 45 s,
  each time for another partition, while the rest declined their work and were started again, 54,000 times in six minutes. Spark gives a job up
  only when one partition has failed eight times. Now every task is refused once one has been. Only that run has shown the hang; the next with
  the same seed passed, but ended before it came to that fault.

## Golden plans

The plans of the reference queries at first differed between 8 cores and 3, in shares and in the order of the loops, since samples depend on how
a table is split. The test therefore writes fixed files and reads each table as one split. Its plans are then the same on 2 cores and on 8.
