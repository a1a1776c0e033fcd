# Requests that the stock client sends twice

An audit once saw a keyless `CALL load(..., append => true)` applied twice after a gateway's crash.

**How.** When its connection breaks, the client asks to reattach to its operation. A restarted gateway answers
`OPERATION_NOT_FOUND`, and the client takes that to mean that the request never arrived, and sends it again. Spark's defence is that
each request names the server's side of its session, which a restart changes. But the Python client builds a session's first
request before it has heard from the server, so that one names nothing.

**Why it was seen only once.** By then the client does know the old session. At the first reply from the new one it raises an error
and releases the operation, which cancels it. On a gateway that has just started, a load is usually slower than that. Our first
test therefore saw every request sent twice, and none applied twice.

`test_restart.py` now has a proxy withhold the replies, kills the gateway once the effects are there, and delays the client's release.
Before the change a load was applied twice, a script's two loads four times, `df.write.mode("append")` wrote its files twice, and
`run` with `out` failed with `OUTPUT_EXISTS` on its own result.

| Option | |
|---|---|
| Derive a load's key from the user, the session and the operation's id | Mends loads only. The Python client reports an error all the same. In a script that branches on the data, the second run may make other loads |
| **Refuse to reattach to an unknown operation, unless the request names its session** | Covers every statement, in one place. The client gets `OUTCOME_UNKNOWN`, which is the truth |

The price is that a session's first request fails, and is not retried, if it was really lost on its way. Later requests are
retried as before, because a gateway that still has their session knows that it never saw them.

A client that turns reattachable execution off retries without any operation id. Nothing can tell that from a deliberate second
call, so only a key protects its loads. We read this in the client's source, and did not run it.

Such a client's keyless changes [have since been refused](writes-in-doubt.md), and every other change has its operation's id as its key.
