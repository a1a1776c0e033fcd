# The night's end: the longest work first, and what a result costs

## The problem

[At full size](../measurements/the-full-night.md) the two unfiltered triangles began their grids after 550 s. By the planner's forecast those are 59,000 CPU seconds, a quarter of the night's limit, and half of the cores had idled until then.
A smaller window adds a second problem. Of about 560 queries in flight, 20 to 75 were outside their reductions, at 5 results a second. At twice that rate they could take most of the window.

**No change here has been timed at full size.** The local runs had 3 million transfers, magnified 2,000 times, on four machines that shared five busy cores. Trust their counts, and not their seconds.

## Why the triangles were late

Reading the code gave three waits, one behind the other.

| Wait | Change | Its gain by itself |
|---|---|---|
| For a place. A query outside the night's sample finds the window full of queries that wait for covers, and then waits for its analyst's turn. Its weight did not stand out either: a bounded ring of eight weighed more than the plain triangle | An unfiltered cycle weighs 100 times its rows. A query that weighs more than 16 average ones, and more than one place's part of the night, goes first and may take an extra place | Shown only by the state machine's test. In the local nights they were among the first to start in any case |
| For the choice of covers, and for memory for bitmaps | No reduction, below | Not measured |
| For a reduction that went behind every shorter one, began again after the loss, and was then thrown away | `ThinningForecast` | 7 and 8 passes fell to none. At 768 million transfers such a reduction had taken 15 passes, 25 GB and 280 CPU seconds |

### Knowing that a reduction is in vain

| Option | Verdict |
|---|---|
| Never reduce a ring that has no filter | Payers who are never paid make semi-joins very useful, and so do quiet accounts for cycle masks |
| Give its reduction priority | It would still wait for memory behind the covers, and its passes would still be wasted |
| Try a reduction that only scans | It needs the same loan of memory |
| Begin the grid before the layout | Nothing is known of the keys then. The layout's budget is also measured from the free disks, and all other queries wait for its building, which would share the links |
| **Compare sketches of the copies' keys** | Kept |

The count of a copy's degrees already visits every key, so it now keeps the 512 with the smallest hashes. Two such sketches tell how many rows have partners. The ring is left to its grid if nine rows in ten have them,
if 320 paths lead round it from a row, which is where the reduction itself gives masks up, and if no probe or lookup could have used the layout. For both triangles the forecast was the reduction's own result, 9,000,000 and 9,450,000 rows.
It was made for no other query of 400. A wrong forecast costs time and never rows, since the grid reads the tables.

### Running beside the rest

A triangle is soon [held to its share](one-scheduler.md), and then takes no place and only idle cores. But it keeps its memory for minutes, and a small cell waits up to 200 s for memory.
By calculation, on 250 machines the two regions' indexes take 2.8 and 3.8 GB of about 8 that a layout with spares leaves. Their packed tiles would have taken the rest.
So a night's cell that is joined region by region now keeps its tiles on disk from the start. On a cluster they end there in any case, and the round's grant of scratch space has always included them. The gain was not measured.

Running the two one after the other would leave more memory. It was not built, since the second would wait for the first one's slowest machine.

## Places for queries that are past their reductions

The window is there to limit reductions. A query that joins or writes now leaves its place to another, for up to one query in ten cores, which is 200 at full size and none on a laptop.
Without that bound a slow NameNode would let the whole night's survivors pile up. A query that waits for a cover still has its place, or all of a cover's members would begin at once beyond the window.

## The files of a night's results

**We feared millions, and there are tens of thousands at most.** A task returns its rows in its reply unless the result has over about 16 MiB.
The local night's 2,000 results had 259,585 rows, or 519 million when scaled up, where the real night had about 490. Scaled alike, 212 results have over 300,000 rows, and 22 over 2 million.

| For a full night | | How it was counted |
|---|--:|---|
| Spark's tasks | 27,000 | The run at full size |
| First files and reports | 4,000 | Two for each query |
| Other files | 115,000 at most | One for each of those tasks, and 4,000 lanes for each of the 22. Most tasks write none, so we expect 10,000 to 30,000 |
| Calls to the NameNode for small results | 72,000 | A local night of 400 made 14,436 by the NameNodes' counters, with a log that was saved every second |
| Calls for each other file | 6 | By reading: create, add a block, sync, complete, check the length, rename |
| Files of checksums | None | The report has them |

The sum is small. What mattered is that one thread renamed a result's files, wrote the replies that lay between them, and copied them for an equal query. It now does 16 at once. Each file is synced and checked as before, and one rename still publishes the folder.

| 300 files of 30 kB on the local cluster, three runs each in turn | One at a time | 16 at once |
|---|--:|--:|
| Writing, s | 9.7, 10.2, 8.9 | 3.6, 2.9, 2.7 |
| Renaming, s | 0.94, 0.77, 0.67 | 0.25, 0.15, 0.15 |

## The gateway's CPU time: nothing to remove

A warm gateway took about 0.12 s for each of 420 queries, by async-profiler. Planning and running took 46%, the compilers 11% and the collector 9%. No step of ours had over 7%.
Publishing took 2.6%, the provenance and the plan's digest under 2%, and the checksums did not show. With 4,000 shards on the four machines no step stood out either, except for one:
survivors were relayed through the gateway, shard by shard, for 2.7% of its samples. We suppose that an overloaded executor had missed a request's time limit, and did not follow it up.

So most of the 0.8 s at full size is the cold start and what [grows with the executors](the-gateways-load.md), which four machines cannot show. **That is unchanged.**
