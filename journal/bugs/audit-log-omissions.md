# The audit log missed parts of what was run, and queries that crashed a gateway during analysis

**Found by.** The audit of `167f65e`.

**How it showed.** The log had no line for a query that exhausted a gateway's memory while it was analysed. It also lacked views'
definitions, parameters, and all but the first plan of a request. A token in a query's text was logged.

**Cause.** The first line was written when a query was admitted, which is after analysis, and held only its SQL or its first plan.

**Fix.** `AuthInterceptor` logs each request that has a plan as it arrives. `RequestText` prints it, up to 65,536 characters, and leaves
out the calls that a client repeats to follow a query or move a file. Tokens are taken out of every line.

**Test.** `test_audit.py`, with the stock client.

**Later.** The cut let padding hide the rest of a request, which [has been fixed](padded-request.md) too.

**Cost.** The log has a new kind of line, with the action `request` and the status `received`, and so grows faster.
