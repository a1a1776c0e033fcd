# A gateway whose driver had stopped gave PySpark an error without a code

**Found by.** A tester who woke a gateway that had been deposed while it was frozen.

**How it showed.** PySpark got Spark's complaint about a stopped `SparkContext`. A moment later the error is only "Application error processing RPC".

**Cause.** The process outlives its driver by up to half a second. Only our own client was sent codes.

**Fix.** Once the driver has stopped, `ErrorCodeInterceptor` refuses new requests with `GATEWAY_UNAVAILABLE`. A stock client's request that was under way gets its own code, or else `OUTCOME_UNKNOWN`, since a load may have been published.

**Test.** `ConnectServerTest` stops the driver under a listening server, and asks in an old and a new session. Both failed without the fix. It forces no failure that is under way.

**Cost.** None measured. In that half second a stock client's errors lose Spark's details.
