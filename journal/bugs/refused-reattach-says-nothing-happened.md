# A saved statement was answered with "Try later"

**Found by.** An independent tester, first in a record of clients' requests under faults.

**How it showed.** PySpark sent an `INSERT` through the standby, whose machine was then cut off from the others. The row was saved, and the client got `GATEWAY_UNAVAILABLE ... Try later`.

**Cause.** The client quietly asked to reattach to its operation, and the standby refused that call in the words meant for a request that was never sent on.
Every other refusal could answer a reattach too, such as that of a replaced token or of too many sessions.

**Fix.** The one method that refuses calls turns any refusal of a reattach into `OUTCOME_UNKNOWN`. The same mistake had three more forms:

- A reattach to an operation of a lost session, or to one that had been abandoned, got Spark's own error, and in the first case only after the client had sent the request again. Both now get `OUTCOME_UNKNOWN`.
- A script that saved a version and then failed got the failure's code. `DoubtInterceptor` now gives `OUTCOME_UNKNOWN` to any execution that fails after saving, and names the version.
- A limit on planning answers the client at once, and stops the thread only if it is still planning. A change now gives up before it publishes if its client has had an answer. We found this by reading, and have no test that forces it.

**Test.** `test_tokens.py` for a refused reattach, `test_restart.py` for the script, and `faults/run doubts` for the standby.

**Cost.** A gateway cannot tell what a lost operation was, so a stock client's plain query also ends with `OUTCOME_UNKNOWN` in these cases. Our driver knows, and raises `GATEWAY_UNAVAILABLE`.
