# A few unfinished requests silenced a supervisor, and so made its machine look lost

**Found by.** The audit of `167f65e`.

**How it showed.** An audit opened 24 connections to each supervisor's port and left them idle. The supervisors stopped answering.

**Cause.** The JDK's web server reads a request on one of its threads, and the supervisor had eight. It gave a request up only after
`patience.seconds`, which is longer than anybody waits for a supervisor. The gateway's status port had the opposite flaw: a new thread
for every unfinished request, and no time limit.

**Fix.** Both use `SmallHttpServer`, on Netty. A request gets a thread only once it has arrived in full. One that has not arrived in time is
dropped, and beyond 2,048 connections the oldest makes room.

A second reader then ended a supervisor with an `OutOfMemoryError`, by 2,000 unfinished requests of 3,900 empty headers each. So a connection
that sends more than 4,096 bytes or 50 lines is dropped (`aRequestThatWouldFillTheHeapIsDroppedAtOnce`).

**Test.** `SmallHttpServerTest` holds more unfinished requests than that. `test_unfinished_requests_do_not_silence_a_supervisor`, in
`cluster_test.py`, holds 100 on each real supervisor.

**Cost.** Each request has a connection of its own, and a supervisor loads Netty when it starts.
