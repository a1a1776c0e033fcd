# A query moved its rows although no client had taken its estimate

**Found by.** A check under faults.

**How it showed.** A client that was cut off for some seconds printed no estimate, and then adopted the result that the gateway had published meanwhile.

**Cause.** An announced query waited 5 s for a `status`, and then went on. An answer that was lost on its way also counted as taken.

**Fix.** The query waits 15 s and then fails with `GATEWAY_UNAVAILABLE`, so `./hypercube` starts it afresh. The command line calls `status` with `confirm`, and an
estimate then counts as taken only at its next call.

**Test.** `TrackedQueryTest`.

**Cost.** One more round trip before an announced query's rows move. A client that asks for `announce` and never calls `status` now gets a failure.
