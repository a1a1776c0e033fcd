# One version for a request, and for a session that moves

An audit found two ways to read a version other than the one promised. Both had the same cause: we kept a recipe for choosing the
version, and ran it more than once.

## A request that makes several plans

`groupBy("k").pivot("channel").count()` first runs a query for the channels, and then the pivot. The gateway bound only the first
plan that needed workers; each later one asked for the latest version again.

`test_one_version.py` appends without pause while the stock Python client sends nine kinds of request. Before the change **all nine**
read several versions: a pivot (plain, of an earlier view, from Connect's plan cache, and written to files), `transpose`, `crosstab`,
`summary` beside a pivot, and two SQL scripts. One script read three.

| Option | |
|---|---|
| Bind every plan in `PlainQueryInterceptor`, by the thread's name | Misses analysis, the embedded mode, and threads that Spark starts |
| Take the version when the request arrives | Two calls to the NameNode for every heartbeat and status poll, and a script could not read its own load |
| **Settle it at its first use, in a local property** (`VersionScope`) | Spark already hands these on to each thread that works for a request |

A script that loads, pins, unpins or sets the version chooses anew after that statement. Testing this showed another bug: a `CALL`
in a script cleared the script's job group, so its next query failed with "a query with the id is still running".

We guessed that `CACHE TABLE` would hold a table at its old version, since Spark 4.1 resolves a cached name from the cache. It does
not: each plan is bound before the cache is consulted. That test passed before the change too.

## A shell that moves to another gateway

The shell repeated the text of those statements that looked like changes to the session. `FailoverTest` found all this wrong:

| Statement | At the next gateway |
|---|---|
| `CALL pin()` | Pinned the newer version |
| `SET VAR n = (SELECT ...)`, `DECLARE x = rand()` | Got other values |
| A pin made through `EXECUTE IMMEDIATE`, a view made by `CACHE TABLE ... AS` | Were not repeated at all |
| `CREATE TEMP VIEW v AS SELECT * FROM u`, after `u` gained a column | Silently had other columns |
| A `CALL` under way | Ended with exit code 3, "try later", though it may have been a load that was saved |

More patterns would have missed the next spelling. So the shell now asks the gateway what the session holds after each statement,
and logs the difference (`SessionReplayLog`). Settings and variables are restored as constants. Views and functions are made again from
their text, in their original order, and are then compared with what they were. We did not serialise Spark's own objects: a gateway
that took them from a client would let an analyst past every guard.

The night, and `query --repeat`, already kept the version's number. The stock client cannot go on silently either: after a restart
Spark finds that its session has changed, and fails every request. `test_restart.py` holds that.

A pin without a name belongs to the session that made it. After a move, `unpin()` lets the shell read the latest again, but the
old version is kept from expiry until the pin's hours are over.
