# Lookups in large tables, and what else the executors spent on analysts' SQL

## The problem

On 32 machines a securities query cost the executors 160 ns for each row of its main table, and a full night allows 30. That figure includes the cold start and the layout, spread over only 200 queries.
So we first measured the steady cost: the same night a second time, in the same JVMs and over the same layout.

All figures are single runs at scale 24, on three local executors of 5 cores and 3 GB, with async-profiler attached. Others kept the computer's 32 cores at a load of 80 to 240.
The same work varied by a tenth, and once by a factor of two. Counts of rows and bytes do not vary.

| 200 queries at `e7dc444a` | Cold | Warm | Warm, ns for a row and query |
|---|--:|--:|--:|
| The executors' CPU seconds | 614 | 266 | 55 |
| Reduction | 86 | 64 | 13 |
| The collector | 71 | 25 | 5 |
| The compilers | 90 | 12 | 3 |
| Netty | 27 | 17 | 4 |

Most of the rest was grids and vector operators. No method had over 4%, so we went by kind of query.

- **Nine queries that compare a trade's price with its day's closing price took 62 s** when run by themselves, and moved 88 of the night's 138 million rows. No filter could be applied before the join.
- **45 queries that close a cycle through a dimension took 33 of the reports' 70 s of reduction,** in 31 to 39 passes each. `seller.investor = buyer.investor` is a filter of one trade, but the reducer saw a ring, and carried cycle masks round it.

## Facts of lookups in large tables

| Option | |
|---|---|
| **Look the partner up in the copy by that key, once, and pass the value to the twins** | Built. No row moves, only about three bytes for each row and further copy |
| Join pairs in the shards for each query, and mark survivors | Reasoned. It would spare the grid, but each query would still probe with every row of its period. It cannot compare the partners of two different keys |
| Cycle masks in four fields of 16 bits | Reasoned. One seeding would do for three, but the first costs most, since it has all the rows |
| A copy by the looked-up key | Not built. It alone would help where two tables meet only through dimensions, as `prearranged` and `before_news` do |

The scan graph does not know which tables have unique keys. So each large table is tried as the largest that is looked up, and the layout then rejects a lookup whose key has no copy or has too many rows.
A condition counts only if it relates the looked-up value to something else, since semi-joins already apply a dimension's own filters. A filter is stated over the bare looked-up values, so `price > close * 1.2` and `abs(price - close) > 8` share one fact.
In the first form they did not, and three of the nine queries were below the eight that a fact needs.

A heavy key's partners lie in any shard, so they first go to every member. The members then agree on whether any row has failed, before one of them passes a value on.

| 400 queries, warm | Queries | Reduction's CPU seconds | Passes | Rows shuffled, millions | Network, MB |
|---|--:|--:|--:|--:|--:|
| Off-market prices | 16 | 4.0 to 5.3 | 8 to 9 | 64.8 to **3.0** | 1,047 to **50** |
| Mirror trades | 21 | 19.2 to **5.9** | 30 to 11 | 4.2 to 2.1 | 294 to **33** |
| Wash sales | 19 | 14.9 to **7.9** | 31 to 20 | 5.0 to 4.6 | 201 to 131 |
| The whole night, with every change below | 400 | 128.7 to 100.9 | 16 to 15 | 166 to 100 | 2,998 to 1,651 |

The seven wash sales over trades got no fact, being fewer than eight. Making the night's facts took 20 s, against 8 before, in a run in which all work was twice as dear as usual.

The executors' CPU time went from 383 to 307 s warm, which is **from 40 to 32 ns** for a row and query. Cold it was 691 and 689 s: the second run had that doubled cost, and built the same layout in 98 s for 49. So no gain is shown for a cold night of 400.
The first build was `1fd9d321`. The second also had others' changes up to `1cb4cb92`, which folds lookups on clusters.

## Smaller changes

| Change | Gain by itself |
|---|---|
| **A directory of each shard's keys,** in place of a binary search for each | Finding groups fell from 17.5 to 6.0 s, of the 120 s that the passes took |
| **A table that is sorted by its key is laid out.** The test for a key with many values read one chunk, in which closing prices had few instruments. It now reads up to 500,000 rows | In the night of 200, their 4.2 million rows were read from files by each query. The night of 400 had them in its layout even before, and we did not find out why |
| **A quorum counts by all of a group's keys,** by a digest in a table of counters. It had counted by the copy's key alone, so `GROUP BY seller, buyer HAVING count(*) > 1` dropped hardly a row | The trades that 29 triangles over pairs must group fell from 216 to 150 million, and five bursts came to fit one task. Counting took 3.0 s for 2.7 |
| **A stage keeps its own quorum** where its readers also thin it. It had been dropped there | Those trades fell further, to 99 million. Its CPU time was not measured |

## Other nights

These are embedded and cold, before and after the facts, the directory, the sorted tables and [eager counts](eager-counts.md). Neither night's survivors or shuffled rows changed, so only the directory can have acted.

| | Reduction's CPU seconds | The whole process's | Wall, s |
|---|--:|--:|--:|
| Varied: 400 queries, 6 million transfers | 55.7 to 52.1 | 232 to 260 | 54 to 74 |
| Marketplace: 50 queries, scale 12 | 101.9 to 91.7 | 535 to 576 | 186 to 384 |

**The process's time rose in both.** Each second run shared its cores with a build and tests, and the load rose from about 100 to 200. We take that for the cause, but did not repeat the runs on a quiet machine.

The layered night ran only afterwards, on the cluster: 100 queries at scale 12 took the executors 603 s cold and 303 s warm. Its reduction was 34 s of the cold run, so these changes cannot gain much there.
The quorums' changes were timed on no other night.

## A query's period

We expected to need rows in time order, or windows. In the warm profile all tests of ranges took 9 of 354 s, which is 1 ns for a row and query, and part of that was making sketches again.
So even a free period would gain under 3%, and we built nothing.

## What is left

| Of 293 s in the warm profile | |
|---|--:|
| Revisions | 43 |
| Scans and their filters. At least 10 s of that is facts that were made again, since a heap of 3 GB is too small for them | 18 |
| Lanes, mostly groupings of millions of rows | 52 |
| The collector and the compilers | 40 |
| Netty | 21 |

- Joins of pairs in the shards were not built. Rings and chains take 8 ns for a row, in 12 passes, and their survivors nearly always fit one task.
- A left join to a large table gives no fact, and nor does an inequality between two looked-up strings.
- No fact is carried over to a merged layout.

## Wrong guesses

- We took the reduction for the largest cost. It is a quarter of a warm night, and the dearest queries were those that it could not thin.
- The second lookup of a wash sale at first took `investor = the seller's investor` for one of its own keys, which no shard can look up. We saw that on reading, before any run.
