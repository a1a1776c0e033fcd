# What one lost machine may cost

## The problem

[An independent check](../checks/last-check.md#the-check-before) saw a query fail with `SLACK_EXHAUSTED` while one machine was mute for 12 s. It had three cells, and had
shuffled its estimate and 326,411 rows more, which is about one of its two large cells. So one cell had been fetched again, and a second
was refused. It was the only query of its night with a `GROUP BY`. The gateway's log was not kept, so **we do not know which of the ways
below it went.** We closed them all.

## Five ways, each now a test

Each test is in `JoinStageSchedulerTest`. The last column is how many of 600 simulated rounds fail when just that fix is taken out.

| How one machine cost more than half the rows | Now | Without |
|---|---|--:|
| An executor arrived between the plan and the estimate. Three executors need no reserve, but the round had seats for only two | Seats and reserve are reckoned from the same count | 7 |
| A task gave in after declining for 20 s, and took a second cell | It waits ten minutes | 8 |
| The machine came back, was idle and so took the lost cell, and was lost again | Whoever comes after a loss gets only what the slack covers (`ClusterMembership`) | 4 |
| The machine was not given up. Its tasks could not fetch a `GROUP BY`'s input, so Spark discarded a *healthy* executor's output, and its own too | Where cells are few, executors keep them on disk until the query ends, and make their output again without a fetch (`RecoveryAffinity`) | 192 |
| Its map outputs broke off the others' fetches, which are charged again | The reserve and every grant reckon with that | 2 |

The fourth fits the record best: a fetch gives up after 9 s, and an executor whose machine is not found silent only after 12.

We first reckoned the broken fetches from the real sizes of the map outputs. Those depend on where tasks happened to run, so `explain`
and `query` would have disagreed. It is now an even share, and none for mappers so small that their output is asked for all at once.

Kept cells were first to stay in memory. But another query's cell waits for that memory, in the slot that the keeper's query needs to end.

## A tenth without a fault

Calm queries had shuffled up to 1.38 times their estimate. Help may pass 8% only for a cell with twice as long left as any other took.
But that clock was restarted by every slice, so any cell with 10 s left qualified. That is mended, and it is still a guess from timings:
a heavy cell looks like a slow machine. So a round that has ever run beside another passes 8% only for an executor that has been seen to
crawl in a *pass*, where all have the same work. Such an executor also gets no cell while another has none.

That left slow cells without help. On 64 VMs the slowest cell of a calm query took 62 to 81 s and the median 43 to 53, yet nobody helped,
since fetching a whole cell took 18 s. Now an idle executor takes the *last pieces* of the cell that is furthest behind, and fetches only
their tiles (`f9040f3`). It takes as many as it can finish before the owner does the rest. On 8 local machines the 8% pays for two such
helpers, and what that gains there is lost in the noise. A round does this only while it is alone, since otherwise the helper has better
to do. After a loss the 8% becomes 30%, or the loss would use it up; that also flatters a run with a fault against one without.

## Sharing out a lost cell

`bench/long-ring.sql` on 8 local machines, one killed. The cell is 32 pieces, and the slack pays for five shares of them.

| Build | Calm, s | With the kill, s | The lost cell's work, s |
|---|--:|--:|--:|
| `fd4271e`, killed at 80% | 90.8 | 143.8 | 308 |
| `0284598`, which spares the innermost variable; killed after 20 s | | 127.2 | 243 |
| `2bb993c`, which keeps slices small; killed after 15 s | | 136.2 | 208 |
| `5b154a9`, killed at 25% and 80% | 90.7, 85.8 | 109.2, 100.6 | 105, 141 |

A calm cell is about 80 s of work, and the last column includes what the dead machine had done. The two middle lines were wrong guesses:
this plan used neither thing. Timing each slice showed that the same piece took 1.8 s on one survivor and 5 to 11 s on the others. A share
is smaller than a cell, so its packed blocks *fitted in memory,* left too little for a piece, and had it sifted. Now they go to disk first.

`FetchGroupSplit` also lets a share end inside a piece, since eight pieces for seven survivors take as long as for four, and gives every core of a
survivor a slice. A cell is cut even if a helper is in it, and a cell that is left over after a loss on the map side may use the slack.
None of these four was timed alone.

## Not done

A seat that has been sealed cannot come back to help, so at the end of a night a lost or slow cell may have one executor while others idle.
Lost map outputs are made again only when a survivor first needs them. Doing it at once would delay that survivor's own cell by as much.
Where cells are many and executors few, as with `--workers 64` on three machines, keeping them would put the whole shuffle on disk, so
the fourth way stayed open there. It has [since been closed](../bugs/accusation-with-small-cells.md), at that price.
