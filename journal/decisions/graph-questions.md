# Questions about the graph

**The problem.** `paths` lists every chain, so a shortest path within 10 hops, or the accounts within 6, took over 60 s on 12 million transfers. Clusters of shared devices could not be asked at all.
The target was to beat DuckDB's best recursive query on the same cores. `components` does. With this design `reach` and `shortest_paths` took 4 times DuckDB's CPU time. [A later one](searching-in-place.md) runs a search's first rounds without a shuffle.

## The design

One operator, in `spark/graph`, runs its own rounds as Spark jobs over chunks of primitive columns.

- **A search** shuffles the transfers once, by the account that they leave. Each round passes over a partition's transfers with a hash table of its frontier, and sends the hops that it takes.
  There is no adjacency index, so the transfers can stream from disk. A round's visits are kept by value and never changed, and ties are broken by value, so Spark's lineage recovers them whatever order rows arrive in.
- **The bound** is the transfers once, and once more for each start. It holds with times too, because an account that is reached again and earlier takes only the hops that its earlier visits could not. A search from one account that reaches everybody moved 24,000,000 rows under a bound of 24,000,001. On a cluster it [also allows for stored rows that are read from afar](../checks/functions-graphs-and-sweeps.md).
- **Components** are merged as forests, in a tree of at most four levels. Label propagation takes as many rounds as the longest chain, so no useful bound can be told before it. The price is that the last task holds every account.

Not built: the search over the layout's shards. A reduction's messages are masks of keys, and a search needs a start, a time and a parent with each, so it needs new messages in the layout's members.

## Measurements

12 million generated transfers, embedded, 8 cores of a computer whose load was between 90 and 230 on 32 cores. So go by CPU seconds; the wall times are only roughly comparable. Each is the last of three to six runs in one process.
DuckDB 2.0.1 had the table in memory, and we read Parquet from the store. Its best queries were `WITH RECURSIVE ... USING KEY`; a plain recursive `UNION` took 4.6 CPU s for the first row.

| | DuckDB: wall, CPU | Ours at first: wall | Ours now: wall, CPU |
|---|---|---|---|
| `reach`, one start, 6 hops, 599,999 accounts | 1.4 s, 3.4 s | 4.3 s | 6.6 s, 12.3 s, still warming up |
| `shortest_paths`, one pair, 4 hops, without `hops` | 0.7 s, 1.3 s | 3.0 s | 3.2 s, 5.3 s |
| The same with `hops` | | 5.5 s | |
| `components` | 6.5 s, 19.9 s | 7.2 s | 3.2 s, 5.7 s |

| Change | Gain by itself |
|---|---|
| One cache line for each account's slot, slots read ahead in batches, and one task for each core | The links that `components` shuffles fell from 12.2 to 4.7 million. No gain in time showed through the load: 7.8 s |
| A set's root is its first account, not its least; a chunk is numbered before it is linked | `components` from 7.8 to 3.2 s |

**A wrong guess.** We took the hash table for the cost of `components`. A profile showed the walk to the root first: linking by the least account made deep trees, and compared accounts at each link.

**What is left.** For the shortest path, 12.0 of the 13.6 million shuffled rows are the transfers themselves. DuckDB only scans its table in each round. [Searching in place](searching-in-place.md) removed that shuffle.

## Accounts from a query in `paths` and `rings`

The list is semi-joined to the hop's table, and not tested by `IN (subquery)`. Spark optimises each subquery by itself, so a list with a `LIMIT` through ties could differ between the places of a ring, and a ring would be found twice or not at all.
