# The night runner: a thin client that trusts only published folders

**Superseded** by [A night that needs no client](night-without-a-client.md).

## The problem

A night is thousands of mostly sub-second queries, and must outlive a gateway or its own client. So each query must cost the runner
almost nothing, and there must be one place that says whether a query is done.

## Where the truth is

A query is done if its folder exists. The folder appears by one rename that fails if the name is taken, and its report's id begins
with a hash of the SQL, so a changed query is noticed. `night.json` is needed only for the version, which is synced before the first
query starts; the rest of it is a record, and may be a second stale. We did not build a log of intents beside the folders: it could only
disagree with them.

For a plain `--out` the client publishes, also when the cluster could see the same disk. A frozen gateway that wakes up can then
publish nothing after the client has reported failure. The price is that a large result is written twice: 50 million rows, 764 MB,
took 10.5 s from a local cluster of six cores. A URL avoids it.

## What a query costs the runner

One session serves all lanes. A query is one call to check it and one to run it, whose answer carries the report and, if it is small,
the Parquet file. Nothing polls.

2,000 queries of `SELECT n`, on a local cluster of three two-core machines, on a host with a load average of about 20:

| In flight | Night | Of that, start and checks | Median run | Of that, outside the gateway's own clock |
|--:|--:|--:|--:|--:|
| 1 | 179 s | 23 s | 76 ms | 20 ms |
| 6 | 24.4 s | 4.8 s | 58 ms | 15 ms |
| 16 | 13.7 s | 3.3 s | 78 ms | 18 ms |

The last column is the Connect round trip, two files, four syncs and the rename. The gateway was cold for the first row. The
client used about 33 s of CPU for each night, its JVM's start included. One gateway took about 190 queries a second, so the runner's
floor for a full night is some 14 s.

The defaults (a lane for each core, at most 32 for a gateway; a gateway for each 128 machines) are guesses from the driver's rate of
launching tasks. They have not been tuned on a large cluster.

## Telling a frozen gateway from a slow query

No time-out on the query can, and the transport's own keep-alive takes up to 20 s. The client calls `gateway()` once a second, which never
queues, and gives up after 8 s of silence. All gateways are dialled at once, so a frozen one does not delay the search. After a kill
the client's queries were at the other gateway in 0.2 s.

We expected the client's failover to be the whole cost. It was the least of it: the new gateway then waited 15 s for the dead machine's
executor, which was mended in the gateway. And a client killed with `kill -9` left its queries running, which the gateway now stops.

## What is tried again

A refusal says nothing against a query, so it is not counted; instead the whole night stops once everything has been refused for two
minutes. Counting refusals for each query would take 2,000 queries through their retries one by one. Losing the gateway under a query
*is* counted, although the query is almost always innocent: otherwise one that brings gateways down would do so all night.

The runner has since [moved into the engine](night-without-a-client.md).
