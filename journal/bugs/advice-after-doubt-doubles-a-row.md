# Our own advice after `OUTCOME_UNKNOWN` doubled a row

**Found by.** An independent tester of the clients.

**How it showed.** The driver lost its connection under a slow `INSERT`, and said to look at `CALL versions()` before sending it again. The version was not there, and the table ended with two rows.

**Cause.** The driver gives up after 10 s, and the gateway lets a statement run on for 20 s or more. The shell and the gateway gave the same advice. No look can show that a request will not take effect later.

**Fix.** Every change has a key. The gateway gives a keyless one the id of its operation (`RequestKeys`), and the shell chooses one for a `CALL`. The errors name that key, and no longer advise looking.
The driver's error has it as `key`, and `execute` takes it back, since `CALL change` cannot carry a statement's parameters.

A stock client with reattaching off names no operation, and sends a request again by itself when its connection breaks. Nothing tells that from a deliberate second call, so its keyless changes are now refused.

**Test.** `test_tools.py` and `test_restart.py` repeat changes under the keys that their errors name. `FailoverTest` does so for the shell, and `faults/run doubts` on a cluster.

**Cost.** `CALL versions()` shows a key where it showed NULL. [The decision](../decisions/writes-in-doubt.md) says what the look-up costs. A gateway of an earlier build ignores the driver's key, so gateways must be upgraded first.
