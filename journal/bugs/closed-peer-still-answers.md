# A closed peer endpoint still answered

**The problem.** `PeerEndpointTest` failed in one run of the whole suite, and had passed in the others. Only its name was left of the failure.

**The cause.** Spark's `TransportServer.close` waits for the listening socket to close. The connections that it has accepted are closed later, by their own threads, which first read what has arrived.
So a message that was sent just after `close` returned could still be answered. A loop of 300 closes showed it on the first try.

**The fix.** A closed endpoint drops the connection on which a message arrives. The loop is now a test. Waiting for the transport's threads to end would do too, but Spark does not expose them.
