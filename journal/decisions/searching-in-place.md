# Searching a graph in place

**The problem.** On 12 million transfers, `reach` took 12.3 CPU s and `shortest_paths` 5.3, where DuckDB took 3.4 and 1.3 ([the first design](graph-questions.md)).
Every call shuffled all the transfers, and then every hop that it took. A path of four hops moved 13.6 million rows to give one.

**The roofline.** DuckDB has the table in memory, and scans it in each round. We must first decode 24 million values of Parquet, which takes 0.4 CPU s.
A pass over 12 million accounts with a bitmap that is in the cache takes about 0.03 s. So a short path could cost about 0.6 s. To reach everybody takes two look-ups in tables of 16 to 32 MB for each transfer, which adds about 0.5 s at 20 ns each.

| Option | |
|---|---|
| Seek the frontier's keys in the layout's shards | Not built. A layout exists only after an operator's night, and only for the keys that it joins on. Filtered or computed transfers, and a heavy key's rows in all shards, would each need another path. It would save the decoding and the passes, about 0.5 s |
| Make the shuffle cheaper | Not built. Writing and reading 192 MB, on top of the decoding, would leave nothing of DuckDB's 1.3 s |
| Always copy the frontier to the transfers | At 250 machines a frontier of 24 million accounts costs as much as all 6 billion transfers, and the driver could not hold it |
| Copy the frontier while that is cheaper, and then shuffle | Chosen |

## The design

The transfers are stored where they are read. The driver makes each level and copies it to the executors, whose tasks send back only the hops that make a new visit. A task depends on nothing but its transfers and those copies, so a loss costs one partition's scan.
The search goes on by shuffles, from the levels that it has, once it has moved as many rows as there are transfers, or a round does not fit a 32nd of the heap or 64 MB. Both ways use the same code to take hops and to make a level, and ties are broken by value, so the answers are the same.
All searches of a driver share a 16th of its heap. One that gets none of it may gather only a 64th as much.

**The last round is the largest,** and with `to` only its hops into the targets matter. Those are gathered first, and the driver tries them after each level. A path of four hops then moves 32,660 rows. With `max_fanout` the last level's hubs are answers too, so this is not done.

**The price.** The bound has the transfers three times instead of once. A search that outgrows the driver repeats one round, and stores the transfers twice.

## Measurements

`bench/run graph --transfers 12e6`, embedded, on 4 cores of a computer whose load was 150 to 190 on 32 cores. CPU seconds of the whole process, each the median of three runs after four earlier ones. DuckDB's own figures moved by up to a third between runs.

| | `reach`, 1 start, 6 hops | `reach`, 100 starts, 2 hops | A path of 4 hops | Of 5 hops |
|---|--:|--:|--:|--:|
| The first design, as measured then | 12.3 | | 5.3 | |
| In place | 8.0 | 2.4 | 2.1 | 2.7 |
| And the three changes below | 3.2 | 1.3 | 1.8 | 1.4 |
| DuckDB, in turn with that | 2.7 | 1.1 | 1.3 | 1.8 |

A later run, at a load of 20 to 45 and after ten earlier calls, gave 4.06, 0.87, 0.87 and 1.28 s against DuckDB's 2.69, 0.61, 0.69 and 1.95. Its wall times were 1.53, 1.62, 1.19 and 0.94 times DuckDB's.
So **only the path of five hops beats DuckDB.** `components` took 3.3 CPU s against 14.6.

The three changes were built together, so their gains are from profiles before and after.

| Change | Gain by itself |
|---|---|
| The transfers are read as batches of columns, not as rows | About 0.6 s for each call |
| The packer drops NULL accounts. As a filter in the plan, that made the bound count its rows by a second scan | About 0.3 s for each call |
| Each step of a round is a short loop over a chunk. One loop for all had waited for three reads of memory in turn for each hop | About 2.3 s of the long `reach` |

**A wrong guess.** We expected the shuffle to be nearly all of the cost. Without it the searches still took 1.3 to 1.9 times DuckDB's time.

**What is left.** Warm tasks take 0.6 s for a short search, of which 0.4 is Parquet, and the driver 0.2. The compiler adds 0.2 to 2 s to each of a process's first twenty or so calls.
The driver makes a level on one thread, 0.4 s for the long `reach`, which more cores do not shorten.
On three local machines that shared the same 4 cores, the four questions took 10.8, 5.4, 5.0 and 4.5 CPU s, so **a cluster loses by 2 to 6 times.** For the short path, 1.6 s were tasks, about 2 s compilers, and the idle daemons took 0.4 s in each second.
Reading the layout's packed columns, where there is a layout, would spare HDFS and Parquet, and is the next step.

An executor was killed 4 s into a `reach` of 7 s on that cluster. The answer and the 4,835,611 counted rows were the same.
