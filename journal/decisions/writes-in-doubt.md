# Writes whose outcome is in doubt

Testers doubled rows in three ways by doing what our errors said: [a refused reattach](../bugs/refused-reattach-says-nothing-happened.md), [a deposed gateway](../bugs/deposed-gateway-saves-late.md),
and [a statement that was still running](../bugs/advice-after-doubt-doubles-a-row.md). The options below were compared by reasoning. Only the chosen ones were built.

## Who makes the key

| Option | |
|---|---|
| Advise waiting until `CALL queries()` lacks the statement | A request that is still in a socket's buffer, or held by a standby, is in no list |
| Each of our clients wraps its changes in `CALL change` | That carries no parameters, and does nothing for PySpark, JDBC or dbt |
| The driver sends the statement again by itself | A new session lacks the old one's schema, settings and temporary views, so the same text may mean something else |
| **The gateway takes the id of the operation** | Every client that can reattach has made one up already, and sends it with each reattach. So even a standby that never saw the request can name the key |

## What a key costs

Looking a key up in a process for the first time reads each manifest that no file in `keys` covers, and a store that has only had keyless changes has no such file. A lost manifest of an expired version fails the look-up.
Keyless changes had neither cost, and should not get them.

A request that names the server's side of its session was sent after this gateway began to serve, or Spark would refuse it. So a repeat of it can only be among the versions since then, and only those are searched.
A session's first request, and a key that a client chooses, are looked for in all versions, as the command line's always were.

We first meant to search from the version that is the latest when the request arrives. That is wrong: a request can be delayed until its repeat has been saved.

## The fence

| Option | |
|---|---|
| The successor deletes every draft | It would fail the loads of other processes, and the old gateway could begin new ones |
| Each draft is marked when it begins | One more file for each change. A restore makes its draft's folder again, and would lose the mark |
| **The manifest's name in the draft has the epoch, and the writer looks for a higher one before it renames** | No further write. Of the writer and the successor, at least one sees the other |

Epochs grow with the clock, so we first took ZooKeeper's as they were. But if ZooKeeper loses its data after a clock has jumped, the store would hold an epoch above the active gateway's, and refuse its writes until the clock caught up.
A gateway that finds a higher epoch therefore raises its own in ZooKeeper, which succeeds only if it is still the active one.

Epochs are kept apart by a hash of ZooKeeper's addresses, so that two clusters on one store do not fence each other. While a rolling restart changes those addresses, one gateway does not fence the other.
